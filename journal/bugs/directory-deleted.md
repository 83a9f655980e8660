# A node whose directory was deleted confirmed writes

**Found by** a model-made test that followed a public report on another store (`test/faults/damage/directory_deleted.py`).

**How it showed.** Half a minute after a voter's directory was deleted its shard was healthy, and a write was confirmed that only two machines had in a file.

**Cause.** An open file that has lost its name takes writes and syncs as before. Nothing looked at the names until a checkpoint made a file.

**Fix.** After each write to the log or the manifest, and before it counts, the store checks that the file's path still leads to the same inode. If not, the node exits.
Every 5 s it also looks for the files that it is not writing. A missing table marks its replica as damaged, and any other file ends the node.

**What else was tried.** Nothing was built. The open file's link count would miss a directory that was renamed or unmounted.

**Cost.** One `stat` for each batch of the log, not measured, and a listing of the tables every 5 s.

**Test.** `TestNoWriteToADeletedFileIsDone` and `TestAnIdleStoreMissesItsFiles` in `internal/driver/store`.
