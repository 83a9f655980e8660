# A cell waited for ever for children that a recovery had undone

**Found by** a seed of the simulation.

**How it showed.** A second recovery found no trace of a shard's splits, and brought back the whole. Every key was served, but another cell counted two shards as unavailable for good.

**Cause.** A planner forgot such a child only if it knew of the ancestor. The child's home was told of that only while it had a child there.

**Fix.** Planners name the children that nobody leads in their tidings, and one that has a rebuilt, serving ancestor says that they are undone.

**What else was weighed.** Telling every cell of every rebuilt shard. That would go on for the cluster's life.

**Cost.** A few bytes of tidings for each such child.

**Test.** `TestNoCellAwaitsAChildThatARecoveryHasUndone`.
