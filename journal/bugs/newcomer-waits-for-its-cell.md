# A new machine waits up to 18 s for its cell (open)

**Found by** [the simulation](three-failing-seeds.md).

**Cause.** Among small cells, a newcomer is held for 12 s, until the atlas would show the death of a machine that it may replace. It is 18 s if the node that chooses changes or does not answer.

**Fix.** None, and no code was tried. Without the wait [a cell stays short of a pool](replacement-in-wrong-cell.md), since no machine changes its cell. It needs a probe of the machines in question.

**Cost.** Such a machine is that much later for a repair. It [does not wait](newcomers-wait-for-a-dead-cell.md) while a cell is down to two pools.

**Test.** `TestOpenBugANewMachineWaitsLongForItsCell`.
