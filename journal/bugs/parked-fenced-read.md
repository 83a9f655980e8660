# A parked shard refused reads of a key that had once got `UNKNOWN`

**Found by** a model-made test of the documented limits.

**How it showed.** A write got `UNKNOWN`, its shard healed, and half a minute later it parked. That gateway then refused to read the key, though a new one did.

**Cause.** A read waits for a saved fence, which was made only when a read needed it. A parked shard saves nothing.

**Fix.** For a minute after an `UNKNOWN`, the router tries twice a second to save the fence (`router/eager.go`). That missed a shard which parked first, so a sealed shard now logs the empty write too, and answers once it has committed.
It holds no row, and its kind of entry is an old one, so it needs no new format. The simulation held every acknowledgement to three pools, and seed 8 failed on this one. It now holds an empty write in a sealed shard to a majority of voters, and all others as before.

**What else was tried.** Starting the fence's usual empty write at once. That waits in the shard's lane, so other writes queued behind it where they would have been refused at once (`TestOutageAndReturn`).

**Cost.** Up to 120 empty writes for a shard, and an entry in a parked shard for each fence.

**Test.** `TestAFenceIsSavedBeforeItsShardParks`, `TestAParkedShardIsNotPolledForAFenceForLong`, the story `fence_while_parked`; `test/faults/late_writes/parked_fenced_read.py`, `unknown_then_parked.py`.
[A transaction that committed as its shard parked](commit-as-a-shard-parks.md) kept keys from being read too.
