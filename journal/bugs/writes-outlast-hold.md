# Pipelines and transactions outlasted the hold, so clients counted twice

**Found by** a model-made test of the core, after transactions across tags were added.

**How it showed.** An ordered pipeline with writes on two stalled shards took 5 s, and so could one `MULTI` across two short stalls. A client that sends again after 3 s, as go-redis does, then applied the served commands twice.

**Cause.** Every call had a whole hold from when it began: each command of a queue, and each round of a transaction.

**Fix.** A call can be given less (`Call.Within`), and its deadline follows. A transaction's rounds share its hold, and a wait for another connection's fence is part of it. Once a command has failed after a long wait, those queued behind it have what is left of theirs,
and at least 250 ms, which halves at each further failure.

**What else was tried.** Nothing. Counting every queued command's hold from its arrival would fail a long pipeline on a healthy cluster. So a pipeline can still take longer if one command succeeds after a stall and the next meets another,
or with over three shards away.

**Cost.** Behind such a failure, a command that needs over 250 ms fails too.

**Test.** `TestWritesAreAnsweredWithinOneHold`, `TestAWaitForAFenceIsPartOfAWritesHold`, `TestACallWithLittleTimeLeftEndsBeforeOlderOnes`; `test/faults/pipeline_outlasts_hold.py`, `transaction_outlasts_hold.py`.
`pipeline_meets_two_stalls.py` shows what is left, and is expected to fail.
