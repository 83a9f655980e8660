# The simulation's judge, and the wait for a lost cell

The guarantees say that voters which lost power wait while half of another cell stays away. That is [an open bug](../bugs/orderly-reboot-waits-for-others.md), and the judge did not know of it. About one seed in 1,500 failed for it, which hid other failures.

Such a shard still gets the usual two minutes. If it has no leader then, the simulated operator recovers it. No saved write may be missing, and its keys stay under every check. This applies only if most of its voters lost power, and another cell lost half of its machines without notice.

The first is looser than before: those seeds had to heal without an operator. That requirement stays as `TestOpenBugShardsWaitForALostCellAfterAPowerLoss`.
