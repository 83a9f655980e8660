# Routine moves go round in a circle where a disk holds about 15 replicas (open)

**Found by** the simulation: seed 89008 at `95269250`, one of 1,200 sieges.

**How it showed.** One shard was moved every few seconds for two minutes, with no fault. No request failed.

**Cause.** By its trace: a move for spread put a voter on one machine, and a swap made that the standby. More voters arrived there until it was too full for standbys. The standby left, and the spread called for the move again. Whether release 0.7 does the same was not tried.

**Fix.** None.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** The check that a fleet comes to rest before its siege.
