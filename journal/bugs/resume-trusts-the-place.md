# `backup --resume` passed off an older backup, or kept a short file

**Found by** a model-made test of backups, imports and upgrades (`test/faults/backups/resume_takes_older_backup.py`, `test/faults/backups/resume_keeps_short_file.py`).

**How it showed.** A place was used again after its manifest was deleted. The new backup failed early and advised `--resume`, which exited with 0 and last week's keys.
With a file cut short, `--resume` exited with 0 and a backup that no restore took.

**Cause.** A finished backup left its `progress.json`, and a new run replaced that only at its first checkpoint. Of a kept file, only the name was checked.

**Fix.** A finished backup marks its record `done`, and that is never resumed. A run without `--resume` replaces an unfinished record at once.
It first saves that as `progress-ID.json`, so forgetting the flag loses no copied shard, and a job that is simply run again is not refused. Kept files must pass their checksums.

**What else was tried.** Nothing.

**Cost.** `--resume` reads the files that it keeps.

**Test.** `TestResumingTakesNothingFromAnOlderBackup` and `TestResumingCopiesADamagedFileAgain` in `internal/ops/backup`.
