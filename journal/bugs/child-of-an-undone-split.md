# A child came back after a recovery had undone its split

**Found by** a sweep of the simulation: seed 17995139204027 at `61b0204f`.

**How it showed.** Every replica that had applied a split was lost, and `recover` rebuilt the whole shard from an older one. One machine then made a replica of the child, which had no leader and was never removed. That machine could take no copy of the shard. A further `recover` would have taken it for the trace of a split.

**Cause.** The machine had a salvaged copy, and had been told of the split when it was told to keep that. It remembered this when it deleted the copy, and left the child's rows as a relic.

**Fix.** A replica that is deleted on the word of a later recovery leaves no child that the recovered shard does not have.

**Cost.** None is known.

**Test.** `TestAReplicaLeavesNoChildThatARecoveryHasUndone`, which failed before. The seed passes with the change.
