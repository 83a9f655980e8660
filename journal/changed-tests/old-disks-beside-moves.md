# The audit of a power loss could image a machine just before a voter moved to it

`TestPowerLostEverywhere` failed a run of CI: one of 64 shards had no leader two minutes after all machines had lost power, and two had returned on old disks. It passed 28 further runs, which were made to catch the disks.

## Cause

It is inferred from the nodes' logs, since the disks were not kept. Routine moves were under way: the on-demand machines started with 67 replicas before the images, and with 63 after them, for 64 anchors.
One of the two images was an on-demand machine's. So one anchor had moved there in the three seconds between the image and the power loss.

A disk from before its machine held a shard lacks that voter altogether. With one voter gone and the others doubtful, the shard [must wait](../../docs/guarantees.md#where-a-shard-waits), since the rest may lack a write.
The test meant two old copies of a shard, and took for granted that nothing moves.

## The replacement

The fleet has five spot machines in five pools, so each holds every shard throughout. The two images are of spot voters of a hot shard, its leader first. In 14 runs with a probe just before the second power loss, each spot machine had 64 replicas, and had received no snapshot since the first.
The faults, waits and checks are unchanged. Both old disks now have all 64 shards, where they had as few as eleven.

A model reader who had not written the change found the cause well supported, and the checks equal. But the test covers less of what it met by chance: no anchor is imaged, and no spot replica moves during either power loss.
Two checks of `test/faults` have those, outside CI: `power_lost_during_moves.py`, and `voter_missing_from_an_old_disk.py`, in which the shard waits, serves nothing wrong, and is recovered.

## Moves are back

With five machines CI had no real power loss while a voter moved. The fleet now has six spot machines in five pools, so four of them still hold every shard throughout, and the old disks are theirs.
One machine of the pair that shares a pool is drained, and the power goes as soon as the status shows that a replica has left it. If its disk then turns out to be empty, that power loss is still judged, and another follows.
So both old disks may also have a configuration that names the wrong fifth voter. The waits and checks are unchanged. An imaged anchor is still only in `power_lost_during_moves.py`.

A model reader who had not written this found it stricter than before. Every power loss is judged, also one that is repeated, and the test fails if no drain was under way.
