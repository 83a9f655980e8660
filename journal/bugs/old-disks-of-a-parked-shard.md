# Two old disks from a time of parking revived their shards

**Found by** a model tester, on real processes.

**How it showed.** Shards parked on two on-demand machines, whose disks were imaged. After the shards had grown again, both started from the images, and heard nobody for 3 s.
They served overwritten values, and up to a quarter of the new writes were lost, under a healthy status.
Another model tester showed the same with three voters: two old disks, and a third that had been away since (`test/faults/copies/two_old_disks_and_a_returner.py`).

**Cause.** Doubtful voters elected a leader if all agreed. That needs a good disk in every majority, and two old disks are a majority of two voters, or of three. Only a lone voter was barred.
The other guard was a wait of one second for the cell's answers.

**Fix.** In a configuration of up to three voters every doubtful one counts as old, so they elect only while they are no majority. That replaces the two rules for a lone voter.
Larger configurations [wait for answers](old-disks-of-a-moved-shard.md).

**What else was tried.** On paper, letting the two elect once most of their cell has answered. By their images they are the whole cell, since all others were reclaimed. So they see exactly what they would after a power loss while parked.

**Cost.** If both voters of a parked shard lose power together, or two of three, the shard needs `recover`. Before, it came back by itself. The same holds for a reboot of both after `SIGUSR1`, if no third machine is left to witness the stops.
Restarts of the processes, and a power loss of one at a time, cost nothing.

**Test.** `TestOldDisksReviveNoShard` with "parked on two" and "down to three", each with a planted bug. The seeds draw both stories. `TestTwoOldDisksCannotCarryAtOnce` now covers every size. `test/faults/copies/two_old_anchors.py` is the first case.
