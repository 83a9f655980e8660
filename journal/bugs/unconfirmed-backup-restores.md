# A restore took a failed, torn backup for whole

**Found by** a model-made test of the operator's tools, before transactions across tags were released (`test/faults/backups/unconfirmed_backup_restores.py`).

**How it showed.** A partial backup was resumed in a second outage, and failed. `restore` took it without `--partial`, and had 19 of an `MSET`'s 32 keys.

**Cause.** The record of progress had a finishing time from the partial run, and now every shard. Nothing looked at whether its copies had been confirmed to be of one cut.

**Fix.** A record that still has its cut is never whole. Only the manifest drops that.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestABackupThatWasNeverConfirmedIsNotWhole` in `internal/ops/backup`.
