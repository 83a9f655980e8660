# Founded cells did not help each other with growth off, or with different times

**Found by** a model, by reading its [own fix](rescues-stop-at-the-border.md). Three stories in the simulation then lost shards beside another cell's machines.

| When | Cause | Fix |
|---|---|---|
| Growth is off | A cell asked for help only with growth on, so that no other had to be heard after a power loss | Both conditions are gone |
| The running times are over a second apart | To ask for help joined the times, which would end lifetimes early | The row that opens the cell says that each keeps its own. Doomed replicas then draw heirs from the atlas, even if they have a leader |
| The shard has no leader, and the other cell is full | Room for a salvage was made only on the planner's own machines | It is made on berths too |

**A loss that the fix brought.** A newcomer with no time still asked the other cells, and two such then moved their own cell an hour ahead. A model tester lost 57 of 100 sessions so (`test/faults/clocks/newcomers_bring_another_cells_time.py`).
Cells that keep their own times now never ask each other. And they stop keeping them only once every cell is known to be near, by frames between nodes that are sure of their time.

Seed 9520000018 showed a second slip. A cell that had given all its shards away was vacant, so it got no new machines, and the other grew without end. While no cell may be added, a founded one now gets them.

**Cost.** After a power loss, a cell with growth off also elects only once it has heard another.

**What that left.** Between cells with different times only salvaged copies crossed, and `recover` then moved the shard's lifetimes by the difference.
A model tester showed both directions: sessions ended (`salvaged_lifetimes_end_early.py`), or no new lock did (`salvaged_shards_time_stands.py`). Times under a second apart were joined, which ended lifetimes that much early.

**The second fix** replaces the word that cells keep their own times. They measure the distance between their clocks at the first need, and keep it in the atlas (`cluster/ties.go`).
No clock moves. Frames and deadlines go by the one that is furthest ahead, and a shard's rows by that of its founding cell, which follows from its id.

| Other ways, on paper | Why not |
|---|---|
| One clock from the founding on | A cell that loses power while cut off would leap on its return, though it never needed the others |
| Each cell keeps its time on its frames | Every notice, order and request that crosses would need converting, and gateways of 0.8 cannot |
| Each shard logs its own offset when its leader's clock leaps | An idle shard, or one without a leader, would miss the leap |

At first a node waited for a tie only if it knew of the call for help. A simulated test that dropped both showed it leading a shard by its own time, so it now always waits.

A model tester then found that voters' reads had been missed: `TTL`, `TIME` and idle times were off by the distance (`TestVotersTellWhatIsLeftOfALifetimeAfterATie`, `reads_take_another_cells_time.py`).

Some seeds of that test lost a shard, for [another reason](missed-tie-loses-a-shard.md).

**Its cost.** The first rescue between parted cells waits for a round trip, and for the planners' next tidings, which come each second. A write that is in flight at the leap may be refused as late.
If a cell dies between its call for help and the tie, copies that it salvaged in that round trip go by the other's time.

**Test.** `detsim/foundedcells_test.go` and `ties_test.go` with their planted bugs, the two checks above, and `test/faults/placement/founded_cell_keeps_its_shards.py fixed`.
