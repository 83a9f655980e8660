# Tests changed with horizons and the giving up of room

| Old | New | Why it is as strict |
|---|---|---|
| `TestTheAtlasCostsLittleAtRestAndInAWave` gave an hour of notice | Nine minutes | It needs machines that are doomed and still there after 40 s. An hour is now a hint. The limits are the same |
| `TestAFarDeadlineHoldsUpNoStandbys` gave a cloud's notice of 20 hours | The same as a signal's | A cloud's would now be a hint, and the test would pass without a far deadline. A signal's is announced at once |
| The planner's model failed on any learner on a hinted or leaving machine | It fails on a leaving one if three voters stay, and on a hinted one for a standby or a shard with five | The bar was the bug. `TestAHintedMachineIsTheLastResort` and `TestAShutdownMovesNothing` check that neither is used without need |
| The model's copies went by their shard's first deadline | By `wire.UrgencyOf` | Real nodes do |
| The planner's model failed on any order to drop a voter | It fails on one while disks have no limit, and otherwise asks `membership.Drop` | `TestSpareCopiesGiveUpTheirRoomToARescue` checks every 100 ms that no shard has given up one of its last three |
| `TestAFullMachineIsRelievedAsByARepair` | The same, but the other voters report no room | With room there, the voter is now dropped without waiting for a copy. The assertions are the same |
| `TestAFullFollowerStopsGrowthUntilItsReplicasHaveMoved` allowed a minute of refusals, and wanted five voters at their end | 10 s of refusals, and five voters and an empty machine 20 s later | Writes now return before the copy is made. Both must happen in half the old time |
| `TestAFullMachineTakesATrimAndThenHasRoom` read the capacity from one follower before each restart | From the leader, once | That follower now gives its replica up, after which the capacity was zero, which is no limit |
| The end of `TestTheReserveIsSpentOnlyForAShardThatCannotDoWithoutTheMachine`: a node that has spent its reserve is ailing again | None | The rule is gone. `brief_third_spends_the_reserve`, for which it was made, is unchanged and passes |
| `choked_refuses_removals` left 16 MiB on one disk of five | On all five | With one, its shards now do without it, and the set-up rightly says that nothing is refused. The removals and the verdict are the same |
| The planner's tests on 1,000 shards or more, and all but two seeds of `TestStorms` and `TestRandomFleets`, ran in every `go test` | They run with `-large`, which CI passes | Nothing in them has changed |
| The story `transfer_between_voters_that_are_both_replaced` gave its two leaders a later notice than the rest | They have none | Their learners would now replace the voters that go sooner. The expected output is the same, and it still fails if a leader may hand over twice |
