# Writes to a shard that was down held up a connection's other commands

**Found by** a model tester, on real processes. Release 0.10 does the same.

**How it showed.** One ioredis connection sent 2% of its commands to shards that had been down for over 10 s. Its other commands took a median of 1.8 to 2.4 s, and in some runs a sixth failed.

**Cause.** Such a write was meant to fail at once, but took 0.2 or 0.4 s. It was still sent to each voter that lived, which kept it for 0.2 s in the hope of an election. Six of them a second were more than the connection had time for.

**Fix.** While a shard is down and most of its voters are silent, the router refuses a write unsent (`router/outage.go`). An empty write asks the shard in its place. The median is now 2 ms, and no command failed.

To remember the last refusal for a second was weighed. With dozens of shards down, each is asked too seldom for that.

**Cost.** If such a shard returns while those voters stay silent to this gateway, its first write afterwards is refused needlessly.

**What is left.** In an outage's first 10 s each write has [its whole hold](write-refused-before-its-hold.md), and a connection's commands keep their order. So those behind it wait, and can fail.

**Test.** `TestAWriteIsRefusedUnsentWhileMostVotersOfItsDownShardAreSilent`, and `down_shard_fails_the_other_shards`, which was an expected failure.
