# Tests that counted on one round

A write across shards is now [confirmed after a second round](../bugs/recover-drops-a-confirmed-transaction.md). These tests stated the old design. Their workloads and timing are the same.

| Test | Was | Is |
|---|---|---|
| `TestAQuietTrainTakesOneRoundAndItsEndsRide`, now `…TwoRounds…` | 1 ms and 5 writes for 4 shards | 2 ms and 8 |
| `TestCommitsRideWhereTrainsAreFrequent` | 6 writes for 4 shards | 8. Without rides it would be 12 |
| `TestAPipelineTakesAFewCallsForEachShard` | Exactly 33 calls for 16 shards | Exactly 48 |
| `TestAScriptsTrySharesAnEntryWithTheLastOnesCommit` | 39 to 65 entries for 39 scripts | One more for each script |
| `TestAFailedStepOfATrainLeavesAllOrNothing` | OK if no step after the tries lands, or no decision | `UNKNOWN`. All keys must still be written |
| `TestOnlyTheShardThatIsAwayKnowsHowADeadGatewaysTrainEnded` | An answer once both tries are saved | None yet |
| `TestWritesAreAnsweredWithinOneHold` | OK within 3 s where each call takes 2 s | `UNKNOWN` within 3 s. A new case wants OK at 1 s |

Two planted bugs were no longer caught, and have other catchers now. The plants are the same.

| Plant | Was caught by | Is caught by |
|---|---|---|
| A poll that overlooks a prepare | The seeds. A client now hears of a write only once its locks have ended | The story `lock_stops_every_path` |
| Transactions that wait for each other's locks, with no tickets | `TestContentionStarvesNobody`. Why it now passes was not traced | `TestTicketsEndRefusals` |

Two more still fail the same test, but by a check that comes earlier. It was not shown that this change is the cause.

| Plant | Had to fail by | May also fail by |
|---|---|---|
| Changes that are staged without locks | The order of scripts | A shard's count of bytes |
| A backup takes an old copy for the lower half | Having each key once | Any check of a backup, such as reading its copy |
