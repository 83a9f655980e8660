# Go client: abandoned reads blocked every shard, and the longest hold overflowed

**Found by** a model-made test of clients and connectors.

**How it showed.** With a hold of two minutes, 70,000 reads of a lost shard timed out by their contexts, and calls to healthy shards then got `too many requests are in flight`. With `Hold: math.MaxInt64` every call failed at once.

**Cause.** Only writes could be given up, so a read kept its place for its whole hold. The hold was added to the time unchecked.

**Fix.** `Router.GiveUp` ends a read at once, and the client calls it. A hold is at most a day.
The reads and prepares of a call across several shards at first still ran to their end, and are now given up with it.

**What else was tried.** Nothing.

**Cost.** None measured. A shard that may have taken a prepare is still sent its release, for up to a hold.

**Test.** `TestAReadThatIsGivenUpEndsAtOnce`, `TestTheLongestHoldWorks`, `TestARequestThatIsGivenUpLeavesNoCallsWaiting`, `TestACallWhoseContextEndsIsGivenUp`; `test/faults/libraries/go_client_hold.py`, `go_client_hold_across_tags.py`.
