# Tests changed with horizons and the giving up of room

| Old | New | Why it is as strict |
|---|---|---|
| `TestTheAtlasCostsLittleAtRestAndInAWave` gave an hour of notice | Nine minutes | It needs machines that are doomed and still there after 40 s. An hour is now a hint. The limits are the same |
| `TestAFarDeadlineHoldsUpNoStandbys` gave a cloud's notice of 20 hours | The same as a signal's | A cloud's would now be a hint, and the test would pass without a far deadline. A signal's is announced at once |
| The planner's model failed on any learner on a hinted or leaving machine | It fails on a leaving one if three voters stay, and on a hinted one for a standby or a shard with five | The bar was the bug. `TestAHintedMachineIsTheLastResort` and `TestAShutdownMovesNothing` check that neither is used without need |
| The model's copies went by their shard's first deadline | By `wire.UrgencyOf` | Real nodes do |
