# A planner in a crash loop replaced no lost machine

**Found by** a model-made test of the operator's tools.

**How it showed.** The node that ranked first as planner was killed every 3 s and started again at once. Machines that were lost kept their voters. Three losses, 25 s apart, cost several shards their majority, though every standby was ready.

**Cause.** The ranking knew nothing of restarts, so the node kept the role or took it back. Each process began a planner's waits from zero, and none lived to see a machine absent for 5 s.

**Fix.** A node that restarts says so in its record for 20 s, and ranks below every fit machine that does not (`roster/roster.go`). So however long it lives between crashes, another plans for that long in each turn. If all have restarted, the order is as before.

**What else was tried.** Nothing. Nodes could each note a change of boot, but one that had not seen it would follow another planner.

**Cost.** A node says so only from format 5 on, since earlier releases would not heed it. A planner's restart now always changes the planner twice, and after a whole cell has restarted it may change a few times.
A node that loses its directory at each crash joins as a new one, and is not ranked lower.

**Test.** `TestANodeThatKeepsRestartingDoesNotPlan` in `internal/core/node`, and `test/faults/placement/crash_looping_planner.py`.
