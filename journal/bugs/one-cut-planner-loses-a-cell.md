# A doomed cell was lost since it could not reach the other cell's planner

**Found by** a model tester, on real processes (`test/faults/waves/one_cut_planner_loses_a_cell.py`).

**How it showed.** All of a cell had 30 s of notice, and reached five of another cell's six machines. No copy was made, and all its shards were lost.

**Cause.** Only that planner tells of its cell's berths. Replicas with a leader left the search to their own planner, however little it did.

**Fix.** They seek heirs themselves once their node sees that [leaders will not finish](offers-jam-the-rescue.md), whatever the reason.

**Cost.** The shards are salvaged, not moved, so they need `recover`. Berths are still not relayed.

**Test.** `TestACellIsSalvagedThoughItCannotReachTheOtherPlanner`, with a planted bug, and the check.
