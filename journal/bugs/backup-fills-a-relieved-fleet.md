# A backup made a fleet full that had just been relieved

**Found by** a model tester, who tried the [fix for full fleets](full-fleet-has-no-backup.md) on real processes.

**How it showed.** A third of a full fleet's keys were deleted, and a backup began 20 s later. 4 to 5% of writes were then refused, also a minute after the backup was killed.

**Cause.** A disk that had been short within the last minute counted as full anyway, however much room it had since, and kept the backup's snapshots.

**Fix.** A disk forgets that it was short once it has more room than its use swings by. Two of three runs then took every write. The third refused one of 7,059, a second after the backup began.
A node dropped the snapshots when it ran short, but could call itself full before their space was back. It now waits 2 s for that, once, as it does for routine snapshots.

**Cost.** A machine that fills during a backup says so up to 2 s later. One with room only for removals still says so at once.

**Test.** `TestARelievedMachineLetsNoBackupFillIt` and `TestAMachineAwaitsTheSpaceOfABackupsSnapshotsOnce` failed before. `backup_fills_a_relieved_fleet.py` failed in one of two runs just before the second fix, and held in eight of eight after it.
