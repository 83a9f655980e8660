# Dead machines counted as clocks, so locks lasted too long

**Found by** a model-made test of the third release on real processes.

**How it showed.** After half of a cell was lost and the rest restarted, a lock of 1 s lasted 21 s (`test/faults/stops/half_gone.py`).

**Cause.** The dead were kept for as long as they were half of the table, so no node heard a majority of clocks again.

**Fix.** The long silent stop counting, and are forgotten, while every shard serves on this side.

**What else was tried.** See [agreed-time.md](../agreed-time.md#when-the-dead-stop-counting).

**Cost.** The small side of a partition takes the time with it if it holds every shard.

**Test.** `TestACellKeepsItsTimeThroughLosses` and `TestWhatIsLeftOfACellForgetsTheRestAndFollowsItsOwnClocks`. Both fail if nodes ignore the planner's word that every shard serves.
