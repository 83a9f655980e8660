# Cold reads or the sweep made sound machines ailing

**Found by** model-made tests of storage and of stress (`test/faults/damage/cold_reads_ailing.py`, `test/faults/damage/sweep_blames_disk.py`).

**How it showed.** On disks that need 0.5 to 1 ms for a read, `HMGET` of 3,000 cold fields, or one expired key among large hashes, made every node in turn call its disk hung.
The planner emptied them, and the next leader did the same.

**Cause.** The age of the oldest light job was taken for the time of one read, though a job may make thousands. The log's wait likewise included the queue before a batch.

**Fix.** The store times each read of a table and each write to the log. A disk is hung only if one such call takes over 1 s, and the search for slow machines goes by single reads too.
A log that works off a long queue can still make a machine `slow`.

**What else was tried.** Nothing. The sweep's step is as long as it was, and holds one of 16 workers meanwhile.

**Cost.** Two readings of the clock and a lock for each call, not measured.

**Test.** `TestOnlyASingleLongCallMakesADiskHung` in `internal/core/node`, and `TestACallThatHangsIsTimedUntilItReturns` in `internal/driver/store`.
