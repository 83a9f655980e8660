# With five spot pools, all anchors stay on one on-demand machine (open)

**Found by** a model tester, on real processes. Release 0.8 does the same.

**How it showed.** All 64 anchors stayed on one on-demand machine while two others were empty. With seven pools they came to rest at 34, 15 and 15.

**Cause.** Five pools leave one of three zones with a single pool. Six copies are two in each zone only if that zone's on-demand machine has one, and the planner puts that spread before balance. The planner's model shows 0, 0 and 64, and with six pools 21, 21 and 20.

**Fix.** None. Every anchor that moved would give its shard three copies in one zone, so that zone's loss would leave it three and no standby.

**Test.** `TestOpenBugAllAnchorsStayInTheZoneWithOneSpotPool`.
