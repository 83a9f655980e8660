# Promotions crowded a zone or a family

**Found by** a model-made test of the third release on real processes.

**How it showed.** A promotion left three voters in one zone or family, whose loss then took the majority (`test/faults/placement/promotion_crowds_zone.py`, `test/faults/placement/standby_crowds_zone.py`, `test/faults/placement/promotion_crowds_family.py`).

**Cause.** Only repairs looked at the spread, and standbys were placed by zone alone.

**Fix.** Spread counts all six copies, by family too. Where a promotion would worsen it and there is time, the planner copies instead.

**What else was tried.** See [one-queue.md](../one-queue.md).

**Cost.** A small family holds more, and an upgraded cluster may move some standbys once.

**Test.** `TestRandomFleets`. It fails if promotions ignore the spread, if families do not count, and if the standby does not.
