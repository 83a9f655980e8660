# Pipelines and transactions outlasted the hold, so clients counted twice (open)

**Found by** a model-made test of the core, after transactions across tags were added.

**How it showed.** An ordered pipeline with writes on two stalled shards took 5 s, and so could one `MULTI` across two short stalls. A client that sends again after 3 s, as go-redis does, then applied the served commands twice.

**Cause.** Every call had a whole hold from when it began: each command of a queue, and each round of a transaction.

**Fix.** A call can be given less (`Call.Within`), and its deadline follows. A transaction's rounds share its hold, and a wait for another connection's fence is part of it. Once a command has failed after a long wait, those queued behind it have what is left of theirs,
and at least 250 ms, which halves at each further failure.

A second fix does the same behind a call of up to 64 KiB that succeeds after 0.4 s or more, unless the connection's calls are often that slow. A read that shares a pipeline with an earlier write has a write's hold: its own 4 s had the write sent again, with only one shard away.
A call with under a quarter of a hold was refused at once whenever its cell's window was full, so its 250 ms were no grace. It may now wait for half of its time.

A third fix: a second stall in the same pipeline made the connection count as often slow, which gave the commands behind it whole holds again. Three stalls of 1.2 s took 3.6 s. The third command now fails at 2.65 s.

A fourth fix: on a connection that had just been slow, a script got a second whole hold once it came to an undeclared key, and was answered after up to 4.7 s. The connection's simulation found that.
Its hold now counts from its first call (`TestAStrayedScriptHasOneHoldInAll`).

A fifth fix: go-redis names itself, and has one timeout for a whole pipeline. So an earlier slow call no longer excuses its next pipeline (`TestAPipelineOfGoRedisIsAnsweredInTimeOnASlowConnection`).

A sixth fix starts from the moment at which a patient client and a hasty one differ: the second closes. The gateway remembers for 2 s how a pipeline began that was left after its hold, with writes without a token (`conn/resends.go`).
The next that begins with the same bytes is not run, and its writes get `UNKNOWN`, which is true whoever sent it. So a library's resend to the same gateway counts once, however long the pipeline is
(`TestAPipelineThatOutlastsItsClientDoesNotRunAgain`, `long_pipeline_is_sent_again.py`). A harmless resend fails too, and so may another caller's equal pipeline in its place.
It misses a resend to another gateway, one that comes before the close does, and a close that crosses the last reply.

**What else was tried.** Nothing was built. Counting every queued command's hold from its arrival would fail a long pipeline on a healthy cluster, and hurrying behind every slow call would fail a pipeline of slow commands.

**What is left.** A pipeline can still pass 3 s if its connection is another driver's, and had a slow call within a hold before it, if its slow calls have over 64 KiB, with over three shards away, or if it is simply that long.
The gateway is not told a client's timeout. Two clients that send the same pipeline of 4 s, one with 3 s of patience and one with a minute, look alike until the first has left. To answer it in time is to fail the other's pipeline, however often it tries.

**Cost.** Behind such a failure or stall, a command can have as little as 250 ms. Of two small commands that each take over 1.25 s, pipelined on a quiet connection, the second fails, and so does the third of three that take a second each. A read behind a write is tried for 2.5 s, not 4, which on a busy shared connection is most reads.

**Test.** `TestWritesAreAnsweredWithinOneHold`, `TestAPipelineOfSeveralStallsIsAnsweredBeforeItsClientResends`, `TestAPipelineOfSlowCommandsIsServedWhole`, `TestAWaitForAFenceIsPartOfAWritesHold`, `TestACallWithLittleTimeLeftEndsBeforeOlderOnes`, `TestACallWithLittleTimeLeftMayStillWaitForTheWindow`;
`test/faults/pipelines/pipeline_outlasts_hold.py`, `transaction_outlasts_hold.py`, `pipeline_meets_two_stalls.py`. `TestTermAPipelineOnASlowConnectionOutlastsItsClient` shows what is left.

**Later.** The fifth fix [holds for every client](../patience-is-a-setting.md), so an earlier slow call excuses no pipeline (`TestAPipelineIsAnsweredInTimeOnASlowConnection`).
`TestTermAPipelineOfBulkCommandsOutlastsItsClient` now shows what is left, and `resend_applies_twice_on_valkey.py` the same on Valkey.
