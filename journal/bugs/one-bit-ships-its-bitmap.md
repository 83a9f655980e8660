# Each SETBIT put its whole bitmap in the feed

**Found by** a model tester, as a lead: a bitmap of 175 KB made a line of 233 KB for each bit.

**Cause.** A string's record always had its whole value, also after `APPEND`, `SETRANGE`, `BITFIELD` or `EXPIRE`.

**Fix.** Those commands mark their write as partial. If a string of at least 16 KiB has had only such writes, the shard compares its old and new value, and records a `SETRANGE` for each run of changed bytes.
A `SET` always gives the whole value, so a consumer of cached documents sees no edits. A HyperLogLog is shorter than the bound.

**Cost.** A consumer must apply `edit` lines to strings too. An export puts off the expiry of long strings until its cut-over, as it does for collections. It needs format 9.

**A bug that this bred.** A move out's comparison, written at the same time, took every string's expiry for true. So one long string with a lifetime barred the cut-over for good, as a model tester found.
Both now ask one function. `long_string_bars_a_move_out` and `TestAnExportHasEachChangeOnceThroughKillsAndLateRenewals` show it.

**Tests.** `TestAChangeToAPartOfALongStringShipsOnlyThatPart`, in which each of eight such commands takes under 200 bytes. `TestTheFeedRebuildsEveryKey` and the mixed checks of the feed now draw them too.
