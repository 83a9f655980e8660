# A bulk load on thin links collapsed (open in part)

**Found by** the full fleet's run, and traced by a model tester on real processes.

**How it showed.** Of values of 64 KiB, 93 were confirmed and 3,842 got `UNKNOWN`. The load made 0.24 MB a second.

**Cause.** The window counted calls and no bytes. A large write's queue is behind its leader, on the links to its replicas, and no round trip shows that.

**Fix.** Writes of 4 KiB or more also need room for their bytes, which goes by how long whole writes take. They wait in a line of their own.
The load then makes about 2 MB a second, and what has no turn within its hold is refused.
Lining those up again refused none, but [could lose a write](queued-pipeline-overwrites.md). Only one write of a shard counts at a time: a model tester had one slow key take all the room.

**What is left.** The check's one on-demand node has five times the others' replicas on the same link. Writers do not wait for it, so its link stays full, and some writes to the shards that it leads get `UNKNOWN`: 14 to 31 of about 800.

**Cost.** A load on a few shards is hardly limited.

**Tests.** `TestLargeWritesWaitForTheirBytesAndHoldUpNoSmallOne`, `TestLargeWritesKeepToWhatALinkCarriesPromptly`, `TestOneSlowShardLeavesRoomForOthersLargeWrites`, `one_slow_shard_refuses_all_large_writes` and `bulk_load_collapses`.
`bulk_load_is_slowed` allows no failure at all, and is expected to fail.
