# In a slow drought no standby was rebuilt

**Found by** a model-made test of the third release on real processes.

**How it showed.** Standbys fell from 210 to 19, with no note in the status (`test/faults/waves/slow_drought.py`).

**Cause.** The wait for replacements was one flag for the cell, which every loss renewed.

**Fix.** A shard waits only for the machines that were lost before it lacked its standby. The status says what it waits for.

**What else was tried.** See [one-queue.md](../one-queue.md).

**Cost.** Survivors may take standbys that a late replacement then takes over.

**Test.** `TestLaterLossesDoNotRenewAShardsWait`, which fails if any loss counts.
