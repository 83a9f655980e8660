# One filled disk made its pool want hundreds of machines

**Found by** a model-made test of the operator's tools.

**How it showed.** Another program filled the disk of a pool's only machine. While that was emptied, the pool's machines wanted rose from 1 to as many as 343, with 12 MB of data.

**Cause.** A machine's size is its bytes plus its room. An ailing machine has no room, so it seemed to shrink to one replica as the planner emptied it.

**Fix.** Ailing machines are not measured, unless no other spot machine is (`admin/pools.go`).

**What else was considered.** A floor under a pool's size, as a share of the other pools'. That would understate what a pool of really small machines needs.
So a machine whose disk is nearly filled, and which is not yet ailing, still counts as the little that it can hold. In a pool of one machine that raises the figure too. This was read from the code, and not run.

**Cost.** None.

**Test.** A case of `TestMachinesWanted`, and `test/faults/wanted_explodes.py`.
