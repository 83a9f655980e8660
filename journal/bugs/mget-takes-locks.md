# Plain MGETs took locks and failed, if anybody deleted other keys

**Found by** a model-made test of the clients, before transactions across tags were released (`test/faults/transactions/mget_takes_locks.py`).

**How it showed.** Of 20,000 `MGET`s of popular and missing keys, 334 to 674 failed, and p99 was 4.6 s, while another client deleted unrelated keys.

**Cause.** A missing key failed its check if its shard had deleted any row between the two rounds. After one failed check a read took exclusive locks, on the popular keys too, and others queued behind it.

**Fix.** A key that came and went leaves a deletion in memory until the next checkpoint, so the check looks for that. Only across a checkpoint does any deletion count. And a read is tried five times before it takes locks.

**What else was tried.** Nothing.

**Cost.** A read of keys that change all the time takes four more tries. It then still takes exclusive locks.

**Test.** `TestAnAbsentKeyIsCheckedByItsOwnDeletion` in `internal/redis/command`, and `TestAReadThatMeetsAWriteTriesAgainWithoutLocks` in `internal/redis/txn`.
