# A shard without a majority let its last copies leave

**Found by** a model-made review of the known losses.

**How it showed.** Three voters were killed, and the other two got 30 s of notice beside three idle machines. `recover` said that all the shard's data was lost.

**Cause.** Only a leader ordered copies.

**Fix.** A doomed machine hands each such replica to one that outlasts it (`replica/salvage.go`).

**What else was tried.** See [the last copies of a shard](../last-copies.md).

**Cost.** A copy for each such shard, which stays until the shard takes writes again.

**Test.** `TestTheLastCopiesAreSalvaged`, the stories `salvage_*` and `test/faults/waves/last_copies_leave.py`.
