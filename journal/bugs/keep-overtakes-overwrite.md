# A `keep` restore made a running `overwrite` skip its keys

**Found by** a model tester, on real processes.

**How it showed.** The overwriting restore exited with 0, and 952 of 1,000 keys were as before.

**Cause.** `keep` went on from the note of any rule, so both runs shared their marks. A shard skips what the marks cover.

**Fix.** Runs share marks only if they do the same to each key. Imports share this.

**Cost.** `keep` after an interrupted `overwrite` sends every key again.

**Test.** `TestKeepingDoesNotMakeARunningOverwriteSkipItsKeys`, and `test/faults/backups/keep_overtakes_overwrite.py`.
