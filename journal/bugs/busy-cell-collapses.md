# A busy cell collapsed, and stayed down

**Found by** model-made runs of a full cell on separate machines.

**How it showed.** At 37,500 operations a second, the silent loss of a pool gave 14,800 and 26,000 errors in two runs. On busier hosts a cold start was enough. Offered 56,000 a second, the cell served 18,000. No write was lost.

**Cause.** Each reaction to a late answer made more work: hedges, resends, alarms, false verdicts, elections, dials and queries for routes. Nothing bounded what gateways sent.

**Fix.** Gateways admit what their cell can answer, and second tries share one budget. A verdict needs prompt witnesses. Campaigns and repairs take turns, and routes come with replies. [One part is still open](unknown-under-overload.md).

**What else was tried.** See [admission.md](../admission.md), [failure-detection.md](../failure-detection.md), [recovery-order.md](../recovery-order.md), [routes-and-dials.md](../routes-and-dials.md) and [seeing-a-collapse.md](../seeing-a-collapse.md).

**Cost.** Under overload a command may get `NOTAPPLIED`. After a loss, idle shards wait about 1.6 s for their elections.

**Test.** `TestABusyCellReturnsToCalm`, with the planted bugs of `TestStormMutants`, and `TestBusyCell/cell-storm.yaml`.
