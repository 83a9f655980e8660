# One passing failure of an S3 server ended a backup

**Found by** a model-made test of the clients and connectors (`test/faults/backups/s3_more_trouble.py`).

**How it showed.** One answer of 520, 522 or 524, or one connection that broke within an error reply, failed a backup in 0.2 s despite `--patience`.

**Cause.** Of the server errors, the library repeats only 500, 502, 503 and 504, and it takes a reply that it cannot read to its end for final.

**Fix.** Every status from 500 up is waited out, but for 501, which says that the server lacks a feature. So is a reply that breaks off.

**What else was tried.** Nothing.

**Cost.** A lasting error such as 507 is reported only after `--patience`.

**Test.** `TestEveryServerErrorThatMayPassIsWaitedOut` and `TestAnErrorReplyThatBreaksOffIsAskedForAgain` in `internal/ops/backup`.
