# Routine moves go round in a circle where a disk holds about 15 replicas

**Found by** the simulation: seed 89008 at `95269250`, one of 1,200 sieges.

**How it showed.** One shard was moved every few seconds for two minutes, with no fault. No request failed.

**Cause.** By its trace: a move for spread put a voter on one machine, and a swap made that the standby. More voters arrived there until it was too full for standbys. The standby left, and the spread called for the move again. Whether release 0.7 does the same was not tried.

**Fix.** The swap was a team's, which gave its seat a vote. Like the swap for balance, it now needs the voter's machine to have room for a standby (`planner/teams.go`).
In the planner's model, 18 of 40 such fleets went round before, with disks 80% full. None of 120 does now, at 75 to 85%. The first seed was not replayed, since its course has moved.

**What else was tried.** Asking only that the standby would not be dropped at once. One fleet of 120 still went round, as other voters arrived after the swap.

**Cost.** While a voter's machine is over three quarters full, its shard may stay outside its team.

**Test.** `TestMovesComeToRestOnTinyDisks`, with a planted bug.

## A second circle

Seed 17995283271808 at `0165adb7` still went round, without any team's swap. A move that bettered only the spread of all six copies put a voter on one machine, and a swap for balance made it the standby.
Further such moves filled that machine until it shed its standbys. Their new places spread worse, which called for the first move again.

Every routine step lowers a measure, so the moves must end, unless a step forces another that raises it. Shedding is the one such step. So a move may now displace a standby only if it mends the voters, which no shedding undoes (`displacesStandby`).

An earlier try only asked moves for more room, and did not stop it. The test has to be the very one by which a standby is shed, which counts the largest shard in twice.
Three hundred fleets of the planner's model, 75 to 95% full, did not go round before the fix, so that is no test of it. One fleet of twelve did shed 12 standbys in the calm.

**Test.** `TestRoutineMovesDisplaceNoStandby`, with a planted bug. The seed comes to rest on its own commit with the fix.
