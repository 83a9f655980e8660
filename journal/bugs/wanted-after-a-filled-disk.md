# One filled disk made its pool want hundreds of machines

**Found by** a model-made test of the operator's tools.

**How it showed.** Another program filled the disk of a pool's only machine. While that was emptied, the pool's machines wanted rose from 1 to as many as 343, with 12 MB of data.

**Cause.** A machine's size is its bytes plus its room. An ailing machine has no room, so it seemed to shrink to one replica as the planner emptied it.

**Fix.** Machines that are ailing or have no room are not measured, unless no other spot machine is (`admin/pools.go`). A pool whose machines are all full wants at least one more, which then shows their size.
The first fix left out only ailing ones. A model-made test of it left 40 MiB free, so that the machine was only full, and the figure still rose to 172.
A disk that is mostly filled still counts as the little that it can hold. So a pool wants what machines of the fleet's mean size would need, or beyond that at most twice what it has. New machines then show their size.

**What else was considered.** A floor under a pool's size, as a share of the other pools'. That would understate what a pool of really small machines needs.

**Cost.** A pool of machines that are much smaller than the others grows in steps.

**Test.** Three cases of `TestMachinesWanted`; `test/faults/space/wanted_explodes.py`, `wanted_explodes_when_full.py`. `TestAMostlyFilledDiskDoesNotMakeItsPoolWantManyMachines`.
