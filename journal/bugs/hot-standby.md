# A busy shard never got its standby back

**Found by** a model-made test of the third release on real processes.

**How it showed.** Writes of 8 MB/s left a rebuild 1 MiB/s, so the shard outran each new standby (`test/faults/placement/hot_standby.py`).

**Cause.** Compaction came first in the one rate that all background work shared, and lasts as long as the writes.

**Fix.** Compaction does not count against snapshots.

**What else was tried.** See [spare-rate.md](../spare-rate.md).

**Cost.** Background work may take more of the disk in all.

**Test.** `TestCompactionTakesNothingFromARoutineMove`, which gets 1 MiB/s in place of 16 without the fix.
