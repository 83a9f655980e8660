# Tests that changed with the rules for old disks

| Test | Change | Why |
|---|---|---|
| `TestCarries` | Two or three doubtful voters no longer carry | That was [the bug](../bugs/old-disks-of-a-parked-shard.md) |
| `TestARouteThatLeadsNowhereIsAskedForByName` | Its case "as after a recovery" now has a recovery's leap between the two versions. They were 5 and 4 | Going back without a recovery was [the bug](../bugs/old-disks-of-a-moved-shard.md) |
| The replicas' stories that found a shard on three voters | Those begin admitted. The stories are the same | No cluster founds such a shard, and three doubtful voters no longer elect |
| The simulation's `canElect` | It takes a disk for old only if a witness has found it so, as before | The facts now also call a disk old while its cluster is unheard. Such a shard must still heal by itself |
| `TestOnlyRemovedStraysAreConfirmed` | Member 2 is reported by its own node, and no longer by node 6 | A member's id on another node is of a former self, and is deleted |
| The plant "a lone voter that elects itself after a restart" | It moved with its rule | |
| `TestTheWitnessesOfAShutdownOutlastAnyOtherZone` | Cells of 9 and 30 have 8 and 16 witnesses, and not 6 | [A stop has more](../bugs/orderly-stop-then-zone.md). The check of each zone is the same |
| `TestAStopLeavesNoMarkInMemory`, a like check in `doubt_test.go`, and the simulation's `checkRestart` | They ask whether the memory lets a start resume, and not whether it is empty | A stop now leaves its batch there |

The plant "a gateway goes back to an older route" is now caught by `TestARouteThatLeadsNowhereIsNotGivenUpForAnOlderOne`. In the simulation the gateway refuses that route by its revival as well, which hid the plant.

As a model tester wrote them, `images_from_before_an_upgrade_win.py` and `former_self_outlasts_four_revivals.py` required service with nothing from the operator. A [dispute](../bugs/verdict-on-the-true-shard.md) now halts the shard, which the first one meets.
If the status says so, they require that no wrong value is read, stop the images, and then require every confirmed value.
