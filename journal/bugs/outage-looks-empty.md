# In an outage the machines with the last copies were shown as empty

**Found by.** A model-made test of founding, recovery and the status.

**How it showed.** Three of five pools went silent, the planner with them. The status listed 8 survivors with 0 replicas while they held 160, and machines wanted fell from 4 a pool to 2 (test/faults/operating/outage_looks_empty.py).

**Cause.** Replicas and bytes were summed from leaders' reports only, and there were no leaders.

**Fix.** Each node reports its own count and bytes, which the status uses while any shard is unavailable or parked. While a shard is unknown the metric of machines wanted is absent, and the status wants no fewer than there are.

**What else was tried.** Nothing.

**Cost.** Some ten bytes in each report, and a pass over a node's replicas for each periodic one.

**Test.** `TestAMachineWithLastCopiesIsNotShownAsEmpty` in `internal/core/planner`, and `TestNoPoolIsToShrinkInAnOutageAndNoneIsNameless` in `internal/ops/admin`.
