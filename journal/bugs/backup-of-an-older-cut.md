# A new backup copied an interrupted one's snapshots

**Found by** a model tester, on real processes.

**How it showed.** A backup exited with 0, and lacked 200 orders that were confirmed before it began. The host's clock had been set back, and no shard answered at first.

**Cause.** The cut was drawn from the clock and from the shards that answered, so it could be below an earlier cut. Any snapshot that had heard a higher number then passed for fresh.

**Fix.** A cut records whether every shard answered when it was drawn. If not, a snapshot counts only if it is up to date, or has heard that very number, which then has a random part. Otherwise the cut is lost, and drawn again. Exports share this.

**Cost.** A backup that begins in an outage, beside another backup, may begin again once more.

**Test.** `TestNoSnapshotThatWasKeptForAnEarlierBackupIsTaken`, and `test/faults/backups/backup_of_an_older_cut.py`.
