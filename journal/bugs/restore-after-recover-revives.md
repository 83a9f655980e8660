# The restore after `recover` revived deleted keys everywhere

**Found by** a model tester, on real processes.

**How it showed.** On shards that had lost nothing, 16 of 16 deleted sessions came back, and 16 jobs ran again.

**Cause.** `restore` could not choose keys by shard.

**Fix.** It takes `--hashes`, and `recover` prints those of the shards that it recreates.

**Cost.** Below format 7 such a restore passes through the command.

**Test.** `TestARestoreOfSomeHashesTouchesNoOtherShard`, `TestAPlanHasTheHashesOfOnlyTheShardsThatItRecreates` and `test/faults/backups/restore_after_recover_revives.py`.
