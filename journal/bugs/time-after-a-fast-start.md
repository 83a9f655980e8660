# After a start on fast clocks, a script's `TIME` is ahead

**Closed by** [running time](../running-time.md). `TIME` is the date, and a date is converted as it comes in, so both cases below are right. `test/faults/clocks/time_after_fast_start.py` passes. The rest is as it stood before.

**Found by** a model-made attempt to break [the fix for `TIME` while clocks are back](script-time-while-clocks-back.md), which caused it.

**How it showed.** An empty cell was founded on clocks that were an hour ahead, and they were mended before any write. `TIME` was then an hour ahead, and a lock that ended 2 s after it lasted an hour. After a restart of all nodes `TIME` stood still.
At `3913ea9` it was right, in shards that had not been written meanwhile.

**Cause.** `TIME` follows the time as it ran before a step back, and every write logs it.

**Why it has no fix.** The nodes see the same as when right clocks go back by an hour. There a `TIME` that follows the clocks ends keys early once they are mended. So one case or the other is wrong,
and the fix was kept: a lock that lasts too long is the safe side. Relative lifetimes were already an hour long here.

**What else was tried.** Nothing was built. Logging that time only for scripts that read it would spare other shards, and leave these scripts' answer as it is.

**Cost.** None beyond the above.

**Test.** `test/faults/clocks/time_after_fast_start.py`, which is expected to fail.
