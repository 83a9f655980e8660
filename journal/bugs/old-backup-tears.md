# The second release's backup tore transactions, and exited 0

**Found by.** A model-made test of the upgrade to this release.

**How it showed.** `spotkv backup` of 16adb7a ran against a cluster at format 3 while a client repeated one `MSET`. 20 of 20 backups held parts of several (test/faults/upgrades/old_backup_tears.py).

**Cause.** The refusal was left to the old program's decoder, and only 19472a2 rejects an unknown field.

**Fix.** A node refuses a backup's request that names no cut, once the shard has been in a transaction.

**What else was tried.** Nothing.

**Cost.** Backups and exports need this release's program from then on.

**Test.** `TestABackupWithoutACutIsRefusedOnceAShardHasBeenInATransaction` in `internal/core/node`.
