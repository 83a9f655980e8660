# Tests changed for ticks

| Test | Old | New | Why it is as strict |
|---|---|---|---|
| `TestADatagramKeepsItsHeaderWithoutRepeatingIt` | The header arrives as it was given | With the `Sent` and `Tick` that the transport has set | Every field is still compared |
| The plant "hedges by a fixed time and without a budget" | | Follows its line, which has one more term | It replaces the whole expression, as before |
| The simulation's seeds | No process ticks | In a third of them, each does for two thirds of the time | No draw, check or limit has changed |

`TestNoWriteToADeletedDirectoryIsDone` runs on a fake clock, where the process's poller cannot wake it, and so crashed now and then. It now writes by a thread.
`TestNoWriteToADeletedFileIsDone` still makes the same demand of the kernel's background writes.

**Shorter ticks.** `TestOnlyANodesTickFollowsItsWaits` follows the new factor of 1.5 waits. A model that did not write the change read it. The bound of a busy node's tick had become 4% looser than the factor, and is exact again.
A jammed node now has 12 s to reach the longest tick, and not 8, since that takes a wait four times as long. After 8 s it is at 8.6 ms.
