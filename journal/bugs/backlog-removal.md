# A large range could not be removed

**Found by** a model-made test of the third release on real processes.

**How it showed.** `ZREMRANGEBYSCORE` of 160,000 members was refused, so a late clean-up never caught up. `16adb7a` took it (`test/faults/commands/backlog_removal.py`).

**Cause.** Each member was a changed row, and a request may change 150,000.

**Fix.** The range is detached unread, and the sweep frees it.

**What else was tried.** See [large-ranges.md](../large-ranges.md).

**Cost.** It needs cluster format 3. Until the sweep is done, a lookup reads one more row.

**Test.** `TestARangeOfAnySizeIsRemovedAtASmallCost`, which fails without detaching.
