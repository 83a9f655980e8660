# A reading of the tests that changed with takeover

This is a model-made reading of the diffs since `b36aecfd`, by a model that wrote none of them. Nothing was run, so it does not show that a plant is caught.

## Looser

| Test | How | What would make it as strict |
|---|---|---|
| `TestOverloadDuringASilentLoss` (`d7d506c6`) | A pipeline may be refused after 140 ms, where it was 1,865 ms. The manual's promise [fell likewise](audit-of-overload.md). The new check still lets half of the pipelined writes be refused, and none asks whether the backlog would have outlasted a hold | The longer wait outside the elections |
| The planner's model of a leader (`1befb62e`) | A learner may share the pool of any dead on-demand standby. `awaitsAnchor` allows that only for ten minutes, and while no successor has joined | Those two conditions |
| `TestRightsMatchValkey` (`88bb1ba1`) | It skips `PFMERGE` without sources. The command is new, but no test requires the right that spotkv checks there | One directed case |
| The plant of a suspicion timeout that ignores the load (`30bd0d4c`) | A unit test catches the same edit. No plant now shows that the storms' check of false verdicts can fail | A plant for that check |
| The plant of second tries that ignore queues (`30bd0d4c`) | It removes two terms, so nothing shows that the loss of one is noticed | A plant for each |
| `TestLateNodesDoNotPutOffTheVerdictOnAPool`, [replaced](takeover.md) | The new test is stricter on the calls. It no longer requires that no late node is taken for dead | That count in the new test |
| `TestAWriteThatWasTakenOverIsNotReportedUnapplied` (`32eba7e6`), which no other page names | It missed its plant, and gave way to a test of the router alone. That requires `UNKNOWN`, but no directed test has such a write apply on real replicas | The old story beside it |

## As strict

| Test | Why |
|---|---|
| `module_edits.py` | It deletes the same interface, and expects the same |
| `follow_sources.py`, `scripts_test.go`, `TestWhatCannotBeFollowedIsNamed` | Each names another command that is still unsupported. The last gains a case |
| The histories of `follow/replay_test.go` | They have the same seeds, length and checks. With 22 forms of command for 17, each old form comes about a quarter less often |
| `TestKeysWithoutTheirCommandsAreNamed`, `held_test.go` | They went with the warning and the field that they tested |
| `test/layers` | It allows the client one new package, for HyperLogLogs. Lua and the server stay forbidden |
| `TestAShardHealsWhileEachRowIsSoundSomewhere` | The old seed and three more must heal within the same time. One of the four must meet a patch with holes |
| The plant of a leader that misses every roll (`288ce7b4`) | It declines, where it answered as a follower. Its test is unchanged |
| The sweep's plant (`fdaa9bf9`) | It is the same bug, caught by the same complaint in an unchanged test. The seeds keep their check, though no plant now tries it |
| The audit's other tests of overload | Nodes have a fifth of the processor time that they had, and the limits are the same. `TestOverloadRefusesCleanly` now asks for a longer wait than the manual states |
| The seat's plant (`805b38cc`) | With the same edit, the second seat is never called. A second plant keeps the check at the end honest |
| The rest of [the one executor](one-executor.md) | Its models follow deadlines, and the check at the end also counts tokens. Later commits only add tests |
| The stub in `replica/story_test.go` | `Needed` now asks about the node's own twin, and the stub says no. So the stories judge what they did, and none plays the new rule |
| The plants of spares and transactions | They are the same bugs in moved code, and two more |
| `ops/feed/feed_test.go` | The sample follows a format that no release has written. The checks are the same |

Of the other changed tests, `poller/tick_test.go` was not read again. The scan found no other changed limit, timing, workload or seed of a fault test that these pages leave out.

Since this reading, `TestCountsAndPatternsNeedRightsToTheirKeys` checks the right to the key of a `PFMERGE` without sources. The other looser tests stand as they are.
