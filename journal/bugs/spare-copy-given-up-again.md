# A machine that had been full was sent a shard again and again

**Found by** the simulation, once in 18,000 seeds: "a machine installs snapshot after snapshot of one shard".

**How it showed.** A full machine gave up a voter, and at once had room again. For 1.5 s each new copy there was promoted and dropped. No answer was wrong.

**Cause.** The planner remembered which machine was to give up its copy, and not which copy.

**Fix.** It remembers the replica (`planner/room.go`).

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestASpareCopyIsGivenUpOnce`.
