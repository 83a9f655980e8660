# Tests changed with the log floor, salvage, demotion and parking

| Old | New | Why it is as strict |
|---|---|---|
| `TestOpenBugAShardIsLostWhileItsOnlyStayingVoterFetchesACopy` (seed 4400010069, expected to fail) | `TestANewLeaderHasTheLogThatAVoterLacks`, and the story `floor_keeps_the_log_for_a_staying_voter` | The seed draws another wave once appends are longer, so its pass would prove nothing. Both new tests fail with the bug planted |
| `TestOpenBugALearnerThatHasItsCopyIsDroppedAndAddedAgain` (seed 675, expected to fail) | None | It only recorded an open bug, and its seed draws another run too. The check that it named still runs in every seed |
| `TestBoundedLiveDataMeansBoundedStoredBytes` | The same, but between two stories it waits up to a second for a leader | It panicked on a nil leader during a routine transfer. No limit has changed |
| `test/faults/waves/last_one_not_parked.py` and `last_two_not_parked.py`, whose notices were `SIGTERM` | The same times and verdict, with notices from a mock cloud. `wave_24_s_apart.py` has the old signals, and requires every key after `recover` | They drove the guess that signals far apart are a wave. The same run up to the decision is `stop_all_last_lost.py`, which needs the opposite, so no rule passes both at every gap. **For signals this is weaker:** the data is kept, but an operator must act. [Why](../last-copies.md) |
| `TestAShardParksOnALastVoterThatHasTime` | Its rows go by the kind of notice, and no longer by the gaps | A cloud's notices now park in one more row, and signals in two fewer, as above |
| `TestOpenBugAWaveOfSignalsIsTakenForAShutdown` | `TestAWaveOfSignalsLosesNoWrite` | It expected a failure. The new one requires every acknowledged write to survive |
| `TestNextConfig`: two rows with stranded voters | The story `salvage_after_a_wave_of_signals` | The leader now holds parking back, and not `membership` |
| `TestNextConfig` (three rows), `TestALeaderPromotesItsStandbyOnlyAsALastCall` (one) and the story `standby_promoted_before_parking` | Doomed voters are also demoted where three remain | They expected those voters to keep counting, which was the bug. Each still names the exact configuration |
| `TestOpenBugAShutdownInALoopDoesNotOutlastAZone` (now `TestAShutdownInALoopOutlastsAZone`), with 6 and 12 machines | The runs with 6 are now the plain test `TestAShutdownInALoopParksNoShard` | They pass, and are required to |
