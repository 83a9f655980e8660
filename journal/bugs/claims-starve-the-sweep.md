# Large writes that contended for keys stopped the sweep

**Found by** a model's reading of an earlier fix, and then shown in the simulation.

**How it showed.** Four clients repeated an `MSET` of 2,500 keys, and a fifth wrote one of those. An expired key was still stored after 20 s, and the leader had started and dropped two million steps of the sweep.

**Cause.** A step gave up while any claim was in force, and was started again at once. Each of these writes lost its first run to the claim before it, so one was always in force.

**Fix.** A step queues behind the claim in force, and then runs whether or not another follows (`replica/sweepsteps.go`).

**What else was tried.** Without the small writer no job loses a run, and nothing shows.

**Cost.** A job with a claim may lose a run to the sweep.

**Test.** `TestClaimsThatFollowEachOtherLeaveTheSweepItsTurn` in `internal/lab/detsim`.
