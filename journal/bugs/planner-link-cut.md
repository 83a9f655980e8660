# One cut link to the planner ended repair

**Found by** a model-made test of the third release on real processes.

**How it showed.** A node's shards served, but the status called them unavailable and advised `recover`. Nothing repaired them (`test/faults/network/planner_link_cut.py`).

**Cause.** The node took the next in line for planner, which dropped its reports.

**Fix.** It probes a silent planner through a third machine, and reports and orders go that way.

**What else was tried.** See [planner-link.md](../planner-link.md).

**Cost.** A dead planner costs each node a few probes a second, until it is marked gone.

**Test.** `TestRepairGoesOnWhenALeaderIsCutFromThePlanner`, which fails without the probes.
