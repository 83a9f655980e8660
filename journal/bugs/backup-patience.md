# A backup gave up on shards that served

**Found by** a model-made test of backups, imports and upgrades (`test/faults/backups/backup_busy_sources.py`, `test/faults/backups/backup_two_outages.py`).

**How it showed.** With `--parallel 32` on a healthy cluster, or after two outages that were each shorter than `--patience`, a backup lacked half of its shards.

**Cause.** A shard's patience ran from its first failure ever, though it then waited behind all the others. And a replica that was busy with the backup's own copies counted as a failure.

**Fix.** A shard's patience starts afresh whenever another has been copied. A busy replica uses up none, in an export too.

**What else was tried.** Nothing.

**Cost.** In an outage a partial backup ends up to `--patience` after its last copy. Replicas that stay busy are waited for until the command is interrupted; it prints what it waits for.

**Test.** `TestPatienceCountsOnlyTimeWithoutProgress` in `internal/ops/backup`.
