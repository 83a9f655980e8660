# Routine moves go round in a circle where a disk holds about 15 replicas

**Found by** the simulation: seed 89008 at `95269250`, one of 1,200 sieges.

**How it showed.** One shard was moved every few seconds for two minutes, with no fault. No request failed.

**Cause.** By its trace: a move for spread put a voter on one machine, and a swap made that the standby. More voters arrived there until it was too full for standbys. The standby left, and the spread called for the move again. Whether release 0.7 does the same was not tried.

**Fix.** The swap was a team's, which gave its seat a vote. Like the swap for balance, it now needs the voter's machine to have room for a standby (`planner/teams.go`).
In the planner's model, 18 of 40 such fleets went round before, with disks 80% full. None of 120 does now, at 75 to 85%. The first seed was not replayed, since its course has moved.

**What else was tried.** Asking only that the standby would not be dropped at once. One fleet of 120 still went round, as other voters arrived after the swap.

**Cost.** While a voter's machine is over three quarters full, its shard may stay outside its team.

**Test.** `TestMovesComeToRestOnTinyDisks`, with a planted bug.
