# Tests that changed with the one executor

See [the design](../one-executor.md), and [hidden tokens](../bugs/write-in-doubt-ends-a-worker.md#the-second-fix-the-gateway-says-when-it-is-done).

| Test | Was | Is |
|---|---|---|
| Every model of a router in `conn` and `gateway` | Tried a call for its `Within` | Tries it until its `Deadline`. The model in `conn` also refuses a call that comes after that, as the router does |
| `TestAnOverloadOfWideTransactionsIsServedNearCapacity` | Its model queued each call, and reported the wait to the transactions' own window | That window is gone. Its model has a batch wait once, or refuses it whole, as the router does. The load and the limit are the same |
| Tests of the memory for images | Used the gate's lines | Use `imageRoom`, with the same steps and assertions |
| `TestAWriteWhoseTokenWasSweptIsNotRepeated` | A gateway that was away for ten minutes got `UNKNOWN`, and nothing counted twice | The same after two days. The three stories of ten minutes are in `TestAWriteInDoubtOutlastsItsGatewaysAbsence`, and require the write's reply. The suspension there lasts 23 hours |
| `TestAWriteInDoubtOutlastsALongStall` | An outage of 20 minutes | Two days more, so that it still outlasts the horizon |
| The two plants in `TestStrayedScriptMutants` | Passed over a strayed script in `lane.fail` | Leave any script unanswered at the same two failures, in the one function that takes in results |
| `TestOutgrownTokenMutant` | Removed the shard's guard | Also removes the gateway's new one, which drops the token of the last command that ran, and would hide the plant |
| The plant "a seat that is never left" | Showed as a line that was left at the end | It could now show sooner, in another way, by luck. So it has a directed test, and a second plant keeps the check at the end honest |
| `TestAPipelineOfBulkCommandsIsServedWhole`, `TestTermAPipelineOfBulkCommandsOutlastsItsClient` | Their shards were just slow | Their shards also say that they have worked for half of that time, as real ones do. The gateway no longer guesses that from the command |
| `TestOpenBugSlowScriptsInAPipelineAreTakenForStalls` | An expected failure | `TestSlowScriptsInAPipelineAreNotTakenForStalls`, on such shards |

**Checked** by a model that did not write the change, by the diffs of the last three commits. The tests are as strict, and those of hidden tokens stricter. One case is no longer played: bulk commands on shards that do not say how long they worked, as nodes of release 0.9 do not.
