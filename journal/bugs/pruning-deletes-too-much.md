# Pruning deleted others' folders, and files of a backup that then exited with 0

**Found by** a [model-made review](../queues-and-backups-review.md).

**How it showed.**

1. A series was begun in a place that held `202612/invoice.pdf`. Its first backup became `202613`, and `prune --keep 5` deleted the invoice.
   Beside a full backup in `20270107`, the series was never marked as one, so neither `restore` nor `prune` found it.
2. A slow backup was overtaken by a later one, and `prune --keep 1` ran. The slow one exited with 0, and left a manifest whose files were missing. That counted as whole for `--keep`.

**Cause.** Pruning takes every older numbered folder without a manifest for an abandoned backup.

**Fix.** No series begins in a place that has numbered folders. A backup first writes a marker in its folder, and pruning deletes that first.
The backup looks for it before and after it writes its manifest. So either it sees the pruning, and fails, or pruning deletes its manifest before any data.

**Cost.** Four more requests for each backup. A numbered folder that is put in a series later is still deleted, as the manual says.
If pruning comes between the two looks, and the backup dies or may not delete, its manifest stays until it is pruned again. The command does not exit with 0 then.

**Test.** `TestNoSeriesBeginsBesideNumberedFolders` and `TestABackupThatIsOvertakenAndPrunedFails`.
