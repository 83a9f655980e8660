# A restore took the oldest backup of a series

**Found by** a model tester, on real processes.

**How it showed.** With `s3://shop/backups//nightly`, or with folders that were symbolic links, `restore` exited with 0 and the first night's keys. A backup to that address went into folder 1, and `prune` then deleted it.
`restore --partial` said that there was no backup, when a run that had copied nothing followed a partial one.

**Cause.** Files' names were cleaned as paths and a listing's prefix was not, so the listing was empty. A link did not count as a folder. `Newest` then guessed folder 1. With `--partial` it took the last folder, whatever that held.

**Fix.** The prefix is cleaned once, and links count. No command trusts a listing that lacks the file `series`, or that the server cut short.
Each folder has a label with its number and cluster. A restore goes down from the highest folder, and passes only over those that are unfinished. It stops at a broken link, a lost manifest or a wrong label. It prints the folder that it reads, and the others that it could have.

**Limit.** Nothing shows a newest folder that was deleted whole.

**Not traced.** In one of 75 runs of the check after the fix, the first restore exited with 1. The check did not keep the reason then, and now prints it.

**Cost.** One or two more small reads for each folder that is looked at. Not measured.

**Test.** `internal/ops/backup/newest_test.go`, whose tests all failed before. `test/faults/backups/s3_double_slash.py` and `partial_is_hidden.py`.

In one of 75 runs of the first, a restore exited with 1, and its error is not on record. That did not show again in 38 runs, or in 200 more rounds of its pruning, backup and restore.
