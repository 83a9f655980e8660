# Locks that ended some seconds after a script's `TIME` vanished when the clocks were mended

**Found by** a model's reading of [the fix for clocks that go back](clocks-back-then-mended.md), and shown on real processes with stepped clocks.

**How it showed.** All clocks went back by an hour. 25 s later a script set keys to expire 15 s after its `TIME`, and the clocks were mended. 20 of 20 were gone within 7 s.

**Cause.** Relative lifetimes started by the time as it ran before the step. But `TIME` was the shard's, which stood still.

**Fix.** `TIME` follows the time as it ran before, too.

**What else was tried.** Nothing.

**Cost.** After a true correction, `TIME` stays ahead by the step until `spotkv trust-clocks`, and then stands still for as long, since it never goes back. Before, it stood still for that long at once, in shards that had been written. [The others were right](time-after-a-fast-start.md). Writes take nine more bytes meanwhile.

**Test.** `TestAScriptsTimeRunsOnThoughTheClocksHaveGoneBack`, and `test/faults/clocks/script_time_while_clocks_back.py`.
