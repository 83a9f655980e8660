# Backups and restores that spanned `recover` exited with 0, with keys missing

**Found by** a model tester, on real processes.

**How it showed.** A backup copied a shard that had been recreated empty since it began. It became the series' newest, so the next restore restored nothing.
A restore and an import went on after a shard was rebuilt from a survivor that was behind, and lacked 618 of 3,000 keys.

**Cause.** A rebuilt shard answers like any other, and no job asked whether it was the same.

**Fix.** A shard tells its last recovery. Restores and imports ask before their first write and at their end, and fail if it has changed. A backup or export notes the recoveries with its cut, and leaves out a shard that has a later one.
The manifest has each shard's too, so `restore --hashes` refuses a backup that was taken after the shard was recreated.

A backup that begins after the loss needed [another fix](resume-after-recover-is-whole.md).

**Cost.** One more read of each shard for a backup, and two for a restore. Nothing is checked below format 7.

**Test.** `internal/ops/backup/recoveries_test.go`, `test/faults/backups/backup_across_recover.py` and `restore_across_recover.py`.

## Two holes that a later model tester found

A backup that lost its cut asked for the recoveries anew, and so exited with 0 without 92 of 1,600 keys. It now keeps those of its first cut (`TestABackupThatStartsAgainStillKnowsOfARecoverySinceItBegan`, `backup_restarts_across_recover.py`).

After a second recovery, `restore --hashes` took a backup from between the two. That backup is now [partial](resume-after-recover-is-whole.md) (`restore_hashes_after_two_recoveries.py`).
