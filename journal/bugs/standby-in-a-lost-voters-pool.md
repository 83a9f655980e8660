# A standby in a lost voter's pool kept its shard on four voters

**Found by** a sweep of fresh seeds of the simulation: one of 31,884.

**How it showed.** A stale planner's order put a standby on the only machine of a pool, whose voter had just lost its disk. The shard stayed degraded, and the status asked for more machines.

**Cause.** Such a standby cannot be promoted. The planner dropped it only once it had found a place for the voter's copy, and the only place was the machine that held the standby.

**Fix.** With no other place, that standby is dropped first, unless the shard has fewer than three safe copies.

**What else was tried.** Nothing.

**Cost.** That machine receives the shard a second time.

**Test.** `TestAStandbyInALostVotersPoolGivesWayToItsCopy`.
