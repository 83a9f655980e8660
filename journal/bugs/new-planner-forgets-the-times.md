# A cell was added beside cells with different times, and sessions ended

**Found by** a model tester, on real processes. Release 0.8 has it too.

**How it showed.** Two full founded cells were an hour apart. Both planners restarted, and a machine joined within 2 s. It began a third cell, the one that trailed leapt, and 43 and 57 of 100 sessions ended.

**Cause.** Only a planner's memory said that another cell's time differed. A new one wrote its row before it had measured, and so said that the times agree.

**Fix.** A new planner keeps what its cell's row says, for each other cell until that has answered with the same time (`node/atlas.go`).

**Cost.** None.

**What it leaves.** By reading, rows still say that the times agree for a few seconds after the reboot that first parts them. That is part of [lifetimes that end early](lifetimes-end-early.md).

**Test.** `TestNewPlannersKnowThatTheTimesDiffer`, with a planted bug, and `test/faults/clocks/added_cell_ends_lifetimes.py`.
