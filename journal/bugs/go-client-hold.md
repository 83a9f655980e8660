# Go client: abandoned reads blocked every shard, and the longest hold overflowed

**Found by** a model-made test of clients and connectors.

**How it showed.** With a hold of two minutes, 70,000 reads of a lost shard timed out by their contexts, and calls to healthy shards then got `too many requests are in flight`. With `Hold: math.MaxInt64` every call failed at once.

**Cause.** Only writes could be given up, so a read kept its place for its whole hold. The hold was added to the time unchecked.

**Fix.** `Router.GiveUp` ends a read at once, and the client calls it. A hold is at most a day.

**What else was tried.** Nothing.

**Cost.** None. The steps of a call across several shards still run to their end.

**Test.** `TestAReadThatIsGivenUpEndsAtOnce`, `TestTheLongestHoldWorks`, `TestACallWhoseContextEndsIsGivenUp`; `test/faults/go_client_hold.py`.
