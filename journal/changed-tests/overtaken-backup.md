# `TestABackupThatIsOvertakenAndPrunedFails`

It required that pruning fail a running backup, which was [a bug](../bugs/prune-deletes-what-is-not-its-own.md).
It is now `TestABackupThatSeemsAbandonedAndIsPrunedFails`: the backup's time is set a day back before the pruning, and every assertion is the same.
`TestABackupThatIsOvertakenOutlastsPruning` has the old story, and requires a whole backup. The helper `shop.begin` now signs a backup off at its end, as `Write` does.
