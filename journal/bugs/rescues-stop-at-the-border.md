# Shards died or stayed parked beside idle machines of another cell

**Found by** model testers, on real processes.

| Check in `test/faults` | How it showed | The rule that caused it |
|---|---|---|
| `rescue_has_a_fixed_pace` | 1,600 of 2,000 shards were lost beside three idle machines | A window of copies was filled once for each tidings |
| `one_stayer_bars_other_cell` | 12 of 24 were lost, since one small machine stayed | A small cell helped only one with no machine left |
| `parked_beside_idle_cell` | All stayed parked, with six pools in the fleet | The same |
| `founded_cell_keeps_its_shards` | `drain` hung, and a notice lost the cell's shards | Planners talked only once a cell had been added |
| `d8_no_help_from_another_cell` | Shards without a leader, or without room, were lost | Heirs came from the node's own cell, and a cell with five pools asked nobody |

A cell whose machines had hints offered none, either.

**Cause.** Rescues across cells had a path of their own, with its own queue and its own idea of a fit machine.

**Fix.** That path is gone. Tidings list *berths*, with their room, and a planner ranks them with its own machines and fills them through its one queue (`planner/berths.go`).
A cell that cannot keep three voters of a shard, or end a drain, says so in the atlas. That opens a cell that has only begun. A founded cell marks its row for good, and all cells then behave as if one had been added.
A doomed node whose leaderless replicas have no heir draws machines of other cells from the atlas (`node/guests.go`).

**What else was weighed.** Founded cells could always deal with each other. But those whose running times have parted would then have their lifetimes cut, and every `recover` would need all cells.

**Cost.** Each tidings has a machine's record for each pool and each on-demand machine, and for every machine while the receiver has rescues. Once founded cells have helped each other, they are recovered together.
After a power loss, a founded cell with growth on elects only once it has heard another cell, since its disks may be from before that.
Gateways look for a lost shard in every cell, also among founded ones.

**What the bound then found.** Sieges across two cells failed in 16 seeds of 150. In 13, spare copies gave way only to their own cell's rescues, so tidings now carry the room that is wanted.
In one, founded cells' times were a fraction of a second apart. In two, a doomed standby barred its pool from a rescue, which needs no second cell.

**What it left.** [Some founded cells still did not help each other](founded-cells-do-not-help.md).
Outside `TestSiegesAcrossCells`, the seeds judge rescues only in one cell.

**Test.** `detsim/borders_test.go`, with a planted bug for each story.
