# Four tools succeeded without a recreated shard's keys

**Found by** a model tester, on real processes.

| How it showed | Cause | Fix | Check in `test/faults` |
|---|---|---|---|
| At format 7, the program of 0.8 made a whole backup to S3 without those keys, and `prune` deleted their last copy | A node that copied for it vouched with its own release | The ordering program states what it reads | `old_program_backs_up_by_the_nodes` |
| `restore --hashes` took a backup that 0.8 had made after the recovery, and marked the shard refilled | A file that named no recovery counted as from before it | New files say that there was none. Any other must show it by both its date and its place in the log | `restore_hashes_from_an_old_programs_backup` |
| An export exited with 0 | It ignored the mark that makes a backup partial | It fails, unless with `--accept-data-loss` | `export_lacks_a_recreated_shard` |
| A cut-over that was run again opened the cluster | It asked only whether the source had changed | Its decision records the shards' recoveries. A run fails if they change, and a rerun that finds others compares every key | `resumed_cut_over_misses_a_recovery` |

**Cost.** A cut-over reads every shard three times more, once while writes are stopped. `--hashes` refuses a backup of 0.8 that never finished.
If a node of 0.8 rebuilt the shard, its log did not leap, so a backup of 0.8 is judged by its host's clock alone. A recovery while a cut-over opens the shards is reported only once they are open.

**Test.** Those checks, and three tests that failed before: `TestARecreatedShardIsNotFilledFromALaterBackupOfAnOlderRelease`, `TestAnExportFailsWithoutTheKeysOfARecreatedShard` and `TestACutOverNoticesARecoverySinceItsComparison`.
