# Tests changed with the log floor, salvage, demotion and parking

| Old | New | Why it is as strict |
|---|---|---|
| `TestOpenBugAShardIsLostWhileItsOnlyStayingVoterFetchesACopy` (seed 4400010069, expected to fail) | `TestANewLeaderHasTheLogThatAVoterLacks`, and the story `floor_keeps_the_log_for_a_staying_voter` | The seed draws another wave once appends are longer, so its pass would prove nothing. Both new tests fail with the bug planted |
| `TestOpenBugALearnerThatHasItsCopyIsDroppedAndAddedAgain` (seed 675, expected to fail) | None | It only recorded an open bug, and its seed draws another run too. The check that it named still runs in every seed |
| `TestBoundedLiveDataMeansBoundedStoredBytes` | The same, but between two stories it waits up to a second for a leader | It panicked on a nil leader during a routine transfer. No limit has changed |
