# A backup that is resumed after `recover` is called whole (open)

**Found by** a model tester, who tried the [fix for jobs across a recovery](jobs-across-a-recovery.md) on real processes. `92107043` has it too.

**How it showed.** A shard was down when a backup began. After `recover`, `--resume` exited with 0, and the newest whole backup had 178 of 200 keys.

**Cause.** By reading, the backup does not know the earlier recovery of a shard that was silent at its start (`Recoveries.Silent`).

**Fix.** Not tried.

**Test.** `resume_after_recover_is_whole.py`.
