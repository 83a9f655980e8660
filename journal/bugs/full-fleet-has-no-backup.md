# A fleet with full disks could not be backed up beside transactions (open in part)

**Found by** a model tester, on real processes.

**How it showed.** Every shard served, and clients deleted two keys in each `DEL`. The backup lost three cuts, and exited with 1. No data was lost.

**Cause.** A node that was short of disk dropped every snapshot that it kept for a cut, so that no backup stops writes. A snapshot holds on to the tables that compaction replaces.

**Fix.** A node still drops them if they may be why it is short. If it was short in the minute before it kept any, they stay. They then go when removals would have no room, or when no backup has asked the node for ten minutes.

**What else was considered.** Measuring what each snapshot holds back. On a disk at its limit, to drop one always frees a little, so that decides nothing.

**Cost.** A full machine stays full for longer during a backup. A fleet that is left with room only for removals still cannot be backed up beside transactions.

**Test.** `TestOnlyAMachineThatIsFullAnywayKeepsABackupsSnapshots`. `test/faults/backups/full_fleet_has_no_backup.py` held in 3 runs of 3. `TestOpenBugAMachineWithRoomOnlyForRemovalsDropsABackupsSnapshots` shows the cause of what is left, and `TestOpenBugAFullMachineKeepsTheSnapshotsOfAKilledBackupForMinutes` the cost.
