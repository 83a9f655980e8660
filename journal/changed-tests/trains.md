# Tests that changed with trains

| Test | Before | Now | Why it is as strict |
|---|---|---|---|
| `txn`: `TestAFailedStepLeavesAllOrNothing`, `TestAGatewayThatIsTooSlowTriesAgain`, `TestATransactionThatIsGivenUpIsNeverDecided` | Two-phase commit | The same, on a cluster below format 6 | Nothing else changed. `recall_test.go` has the cases for trains |
| `txn`: `TestARepeatAfterALostDecision…` | The decision's answer is lost | The tries' answers are lost, and the recalls | That is how a train commits unknown to its gateway |
| `txn`: `TestALockThatIsGrantedAfterTheHomeHasStalledIsReleased` | The lock goes within 1 ms | Within one period of the alarm | Weaker by 0.3 s: an answer that is merely the first of several slow ones no longer ends an attempt. `slow_prepare_keeps_lock.py` is unchanged |
| `txn`: `TestContendingTransfersKeepTheTotal` | 800 commits | 800 requests in commits | Transfers now share trains |
| `txn`: two tests of convoys. `gateway`: `TestManyShortPipelinesTakeNoLocks…` | Which streams stay in convoys, and which pipelines are batched | Removed with those rules | `slow_after_stall.py` checks the rate after a stall |
| `gateway`: three tests of short pipelines that go in turn, in `haste_test.go` and the open bugs | Any cluster | A cluster below format 6 | Plain commands go in turn only there. Limits and replies are unchanged |
| `gateway`: `TestWritesAreAnsweredWithinOneHold` | Every call that names `stalls` takes 2 s. A transaction on shards that take 2 s is refused | That shard stalls for 2 s. The transaction is served, and refused below format 6 | The same limit of 3 s, and two more cases |
| Plants in `transactions_test.go` | Ranks and convoys | The same bugs in tickets and trains, and 14 more | Each is caught |
| The plant "a train that goes on with a member that has left" | Caught if a seed of `TestTrainsKeepEachPipelineInOrder` happened to show the late write in a history | Caught by `txn`: `TestATrainGoesWithoutAMemberThatWasGivenUpInTheYard` | The plant and the simulated test are unchanged. The new test sets the case up in every run, and requires that the write is refused and absent |
