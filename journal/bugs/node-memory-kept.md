# A node's memory passed its bound in three ways

**Found by** model-made tests of storage, of crashes and hangs, and of earlier testers' leads (`test/faults/memory/slow_write_keeps_values.py`, `test/faults/memory/scan_memory.py`, `test/faults/memory/one_read_memory.py`).

**How it showed.** At `--memory-mb 256`, a slow `DEL` beside overwrites took a leader to 900 MiB. Reading keys in `SCAN` order took a node to 400 for good. So did one `EXISTS` of 64 large values.

**Cause.** Each kept memory that no reservation counted.

- While a write is with a worker, its leader lists the keys of all rows written. A key shares its allocation with its value.
- Each replica's row cache is a Go map, which never shrinks.
- A job kept the first 64 rows that it read for the cache, even those that the cache would refuse.

**Fix.** The list has copies of the keys, and at most 16 MiB of them. A job whose part of it has been dropped is answered `Busy`, and is sent again. A cache's map is made anew when it is down to a quarter. A job keeps only rows that fit the cache.

**What else was tried.** Nothing.

**Cost.** One more allocation for each row written beside a job. A write cannot succeed while some 150,000 to 250,000 other rows of its shard are written during each try.

**Test.** `TestASlowJobKeepsLittleOfWhatIsWrittenMeanwhile`, `TestACacheThatWasLargeShrinks` and `TestAJobKeepsNoRowThatTheCacheWouldRefuse` in `internal/core/replica`.
