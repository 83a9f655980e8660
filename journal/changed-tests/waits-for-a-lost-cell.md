# The simulation's judge, and the wait for a lost cell

The guarantees say that voters which lost power wait while half of another cell stays away. That is [an open bug](../bugs/orderly-reboot-waits-for-others.md), and the judge did not know of it. About one seed in 1,500 failed for it, which hid other failures.

Such a shard still gets the usual two minutes. If it has no leader then, the simulated operator recovers it. No saved write may be missing, and its keys stay under every check. This applies only if most of its voters lost power, and another cell lost half of its machines without notice.

The first is looser than before: those seeds had to heal without an operator. That requirement stays as `TestOpenBugShardsWaitForALostCellAfterAPowerLoss`.

## Narrowed

A review found that this excused more than that bug. A cell that had once been emptied excused every later wait of every shard, for the rest of the run. And the recovery rebuilt any other shard that was down for whatever reason.

`detsim/unheard.go` now goes by the faults and their times:

- The other cell lost half of its nodes without notice within one minute. An emptied disk counts, as a destroyed machine does. The first version meant "half" too, but counted only an emptied cell, and also one that had a notice.
- A doubtful voter of this very shard lost power between 30 s before that and a minute after. Later the cell must have been given up.
- Before the recovery, any other shard without a leader fails the seed, unless it is past the promise.

So it is wider in one respect, as the guarantees are: half of a cell is enough. Of 1,051 seeds that add a cell, none failed and one was excused.

**Second reading,** by a model that had not written this. Both of the review's complaints are met: the excuse is bound to a time and to a shard's own voters, and no other shard is rebuilt unseen.
The wider part excuses seeds that would have failed before, those in which half of a cell was lost and not all of it. That is the documented wait, so it is sound for as long as voters hear other cells. It must go with that wait.
A wiped disk counts as a power loss too, but its machine is then no surviving voter, so that excuses nothing.
