# `prune` kept only a backup that lacked a file

**Found by** a model tester, on real processes. Release 0.8 has it too.

**How it showed.** One file of the newer of two backups was gone. `prune --keep 1` deleted the older, and exited with 0. Neither could then be restored.

**Cause.** A manifest was taken for proof that its backup is whole.

**Fix.** Before it deletes anything, `prune` lists the folders of the kept backups and of those they borrow from, and fails if a file is missing.

**What else was weighed.** Reading the files would find rot too, but would download every kept backup each night. `restore --verify-only` does that.

**Cost.** One listing for each such folder.

**Test.** `TestPruningDeletesNothingIfAKeptBackupLacksAFile`, which failed before, and `test/faults/backups/prune_keeps_only_a_damaged_backup.py`.
