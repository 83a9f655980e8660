# Founded cells did not help each other with growth off, or with different times (open in part)

**Found by** a model, by reading its [own fix](rescues-stop-at-the-border.md). Three stories in the simulation then lost shards beside another cell's machines.

| When | Cause | Fix |
|---|---|---|
| Growth is off | A cell asked for help only with growth on, so that no other had to be heard after a power loss | Both conditions are gone |
| The running times are over a second apart | To ask for help joined the times, which would end lifetimes early | The row that opens the cell says that each keeps its own. Doomed replicas then draw heirs from the atlas, even if they have a leader |
| The shard has no leader, and the other cell is full | Room for a salvage was made only on the planner's own machines | It is made on berths too |

**A loss that the fix brought.** A newcomer with no time still asked the other cells, and two such then moved their own cell an hour ahead. A model tester lost 57 of 100 sessions so (`test/faults/newcomers_bring_another_cells_time.py`).
Cells that keep their own times now never ask each other. And they stop keeping them only once every cell is known to be near, by frames between nodes that are sure of their time.

Seed 9520000018 showed a second slip. A cell that had given all its shards away was vacant, so it got no new machines, and the other grew without end. While no cell may be added, a founded one now gets them.

**Cost.** After a power loss, a cell with growth off also elects only once it has heard another.

**What is left.** Between cells with different times only salvaged copies cross. Those have every write, but need `recover`, which moves that shard's lifetimes by the difference. No spare copy gives way to them, since such cells take no berths.
A member cannot cross, as a shard's log and lifetimes are in one time. That needs an offset for each shard, which was not built.
A model tester showed both directions: sessions end at the `recover` (`salvaged_lifetimes_end_early.py`), or the shard's time stands, so that no new lock ends (`salvaged_shards_time_stands.py`). Before, such a shard was lost whole.
Setting its time back at the rebuild would revive keys that were seen to expire. Times under a second apart are joined, which ends lifetimes that much early (`TestOpenBugARescueJoinsTimesThatAreNear`).

**Test.** `detsim/foundedcells_test.go`, with four planted bugs and the expected failure, and `test/faults/founded_cell_keeps_its_shards.py fixed`.
