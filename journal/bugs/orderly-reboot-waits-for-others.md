# After an orderly reboot, shards wait for machines that hold none of their voters

**Found by** a model tester of [the fix for old disks](old-disks-of-a-moved-shard.md), on real processes.

**How it showed.** All nodes got `SIGUSR1`, and were rebooted. Shards stayed down though all their voters and witnesses were back. In one case a second cell stayed away. In the other, half of the cell's machines had died and been replaced in the minute before.

**Cause.** Since that fix, such a claim waits for most of the table on its disk, and for each cell that its shards can move to.

**Fix.** A claim no longer waits for most of its own table. Its witnesses stand for the machines that answered at the stop, and most of those must grant it anyway. A node also stores which cells its planner has long missed, and a start waits only 10 s for those, as it does not wait for machines that were given up (`TestAStartDoesNotMissACellThatWasGivenUpBeforeIt`). Snapshots that were taken while a cell was silent do not miss it either.
There is none for a cell that answered until the stop.

**What was tried.** On paper, not waiting for another cell. The nodes see just what they would on images of that stop, after their shards have moved there. The simulation shows stale reads for that, with the plant "witnesses on old disks are enough".

The simulation can draw the like after a power loss. In one seed an added cell lost 7 of 9 machines before it, and no shard of the first cell elected. Its judge [ends that wait by a recovery](../changed-tests/waits-for-a-lost-cell.md), which may lose nothing.

A machine's id or a file's inode would show a copied folder, but a volume that is rolled back in place is the same bit for bit. So any rule that ends this wait lets such a volume serve overwritten values.

**Cost.** The shards wait for the absent machines, or for `recover`.

**Test.** `test/faults/stops/orderly_reboot_waits_for_others.py`, which is expected to fail.

**Since then.** No start waits for machines that were replaced. The wait for half of a cell is a term ([copies never elect](../copies-never-elect.md)).

**Machines that left before a node joined** were still awaited (seed 33580230828). A newcomer takes no record of a machine that is gone, but its seed's atlas may still list that one.
After a power loss it then passed for a later machine, which has to be heard. A newcomer now keeps the records of listed machines that said they would leave (`learnDeparted` in `node/enter.go`).
The seed failed in 2 deals of 24, and now in none. `TestAPowerLossWaitsForNoMachineThatLeftBeforeItJoined` failed before.
