# A killed shipper left an empty segment

**Found by** a model tester, on real processes, with `strace` standing in for a file system without hard links (`killed_shipper_leaves_an_empty_segment`).

**How it showed.** The shipper exited at each start, and restores failed.

**Cause.** Without links, a name was claimed by an empty file, and the true one renamed over it.

**Fix.** The rename itself refuses a name that is taken (`RENAME_NOREPLACE`). A file system that has neither way counts as an S3 server without conditional writes: backups work there, and a shipper refuses it.
The error for an empty segment of 0.10 says to delete it.

**Cost.** A feed on such a file system must move. No real SMB share was tried.

**Test.** `TestWithoutLinksANameIsTakenOnceAndNeverByAnEmptyFile`.
