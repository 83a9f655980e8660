# `drain` called a machine empty while it voted

**Found by** a model tester, on real processes.

**How it showed.** It exited with 0, and the machine voted in up to six shards of another cell.

**Cause.** It went by the planner's count. A new planner has none yet for other cells' shards.

**Fix.** It also asks the machine, always. Among several cells, one that does not answer is empty only if it is silent and every shard is healthy.

**Cost.** It waits until removed replicas are dropped. Among several cells it needs a way to the machine.

**Test.** `TestDrainWaitsForReplicasThatThePlannerDoesNotCount`, and `test/faults/placement/drain_ends_early.py`.
