# Failed reads at a start deleted a node's data, and one bad sector set all of it aside

**Found by** model-made tests of power cuts and of storage (`test/faults/damage/second_set_aside.py`, `test/faults/damage/bad_sector_in_log.py`).

**How it showed.** With reads failing for one second, all five nodes set their data aside twice, and the second time deleted the first. Separately, one unreadable
sector in an unused log segment made a node start afresh.

**Cause.** Any EIO at a start was damage to the whole store, and setting aside began by deleting what had been set aside before.

**Fix.** A read that fails at a start is repeated for 3 s. If `FORMAT` is unreadable too, the fault is the disk's as a whole, and the node exits with its data untouched.
A log segment that stays unreadable is read block by block and replaced by what was read, so that a lost batch cannot return after its number was reused.
The log then counts as damaged if a lost block could hide later batches. Data without a table never replaces what was set aside.

**What else was tried.** The first version read `FORMAT` through the kernel's cache, and overwrote the segment. A model-made test of the fix (`test/faults/damage/failed_reads_wipe_log.py`) showed that
5 s of failed reads then replaced every node's log by zeros. Now the probe bypasses the cache, a segment with no readable block ends the start, and a replaced segment is kept.
A second directory beside `replicas.aside`. `TestDamagedDataIsSetAside` wants one, so it went inside.

**Cost.** A bad sector under `FORMAT`, or a segment that is wholly unreadable, now needs an operator, where the node used to join afresh. Each unreadable file delays a start by 3 s.

**Test.** `TestReadsThatFailAtAStartCostNothing`, `TestALogThatCannotBeReadIsNeverOverwritten`, `TestABadSectorInTheLogCostsOnlyWhatItMayHold` and `TestAnEmptyNodeDoesNotReplaceWhatWasSetAside` in `internal/driver/store`.
