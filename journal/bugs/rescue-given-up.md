# A rescue that was nearly done was given up for a copy that had just begun

**Found by** the simulation's bound on needless parking.

**How it showed.** A shard's majority was to end in 30 s, and it was being copied to a machine with 120 s. Ten seconds later a link to a staying machine came free. The first copy was dropped, at times when whole, and the shard parked.

**Cause.** The planner counted the staying learner first. The shard then seemed to last for ever, so the other learner added nothing.

**Fix.** Learners on leaving machines are judged first (`planner/assess.go`). None is ordered once a shard has three that stay, so they are the older ones.

**What else was tried.** Nothing. Of 400 sieges with mixed deadlines, 16 failed before and 6 after.

**Cost.** Both copies may run to their end.

**Test.** `TestARescueIsNotGivenUpForALaterCopy`.
