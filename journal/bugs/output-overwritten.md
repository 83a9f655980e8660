# An export or a backup replaced another

**Found by** a model-made test of backups, imports and upgrades (`test/faults/backups/export_replaces_a_file.py`, `test/faults/backups/two_backups_one_place.py`).

**How it showed.** A file that appeared during an export was replaced. Two backups to one place both exited with 0 in 55 of 150 tries, and the manifest had only one.

**Cause.** Each looked whether the name was free, and later wrote it with a rename or an upload that replaces.

**Fix.** The export's file and the manifest are created exclusively: by a hard link, or where there are none by claiming the name with `O_EXCL`, and on S3 with `If-None-Match`.
The backup then reads the manifest back and compares its id. That also tells an upload that was repeated from a rival's.
Where a second exclusive creation of one file succeeds, the server has no conditions. Backups then exclude each other by two small files, with reads and writes alone (`publish.go` has the argument).

**What else was tried.** Reading the manifest back, alone: the first backup has read its own before the second replaces it.

**Cost.** Three more requests, and eight without conditions. There two backups that finish in the same instant may both fail, and one that dies just then leaves a file
which only its `--resume` passes. The server must show each write to the next read, and the rival must be of this release.

**Test.** `TestAnExportReplacesNoFile`, `TestOnlyOneOfTwoBackupsGetsAPlace` and `TestABackupThatSucceedsKeepsItsPlaceInAnyOrderOfRequests` in `internal/ops/backup`.
