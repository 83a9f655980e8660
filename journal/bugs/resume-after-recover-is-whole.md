# A backup that was begun or resumed after `recover` was called whole

**Found by** a model tester, who tried the [fix for jobs across a recovery](jobs-across-a-recovery.md) on real processes. `92107043` has it too.

**How it showed.** A shard was down when a backup began. After `recover`, `--resume` exited with 0, and the newest whole backup had 178 of 200 keys.

**Cause.** A shard that was silent at the start counted as if the backup had begun when it returned, and a backup that began after a recovery counted as whole. So `restore` took it, and `prune` deleted the last ones with the lost keys.

**Fix.** A shard that is recreated without rows says so in its configuration, by an empty range of skipped ids, which release 0.8 reads too. A restore that brings all its hashes, from a backup of the same cluster, then leaves a row in it.
A copy with the mark and without the row makes its backup partial, whenever that began. Its file is kept, so `restore --partial` has the keys written since. The error names the hashes to restore.

**Cost.** Backups exit with 1 until the operator restores, or passes `--accept-data-loss` once. Nobody else can know that the keys are not wanted.

**Limit.** A shard that is rebuilt from a survivor is not marked: an earlier backup is seldom better than that survivor. Nor is one that the program and a node of 0.8 recreated together. Below format 7 no row can be left, so backups stay partial until the upgrade ends.

**Test.** `TestNoBackupIsWholeUntilARecreatedShardIsRefilledOrGivenUp` and `resume_after_recover_is_whole.py`.
