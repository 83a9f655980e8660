# Tests that changed when spare copies began to follow the log, and founded cells to help each other

| Test | Change | Why |
|---|---|---|
| The plants "an early spare copy is never brought up to date" and "a spare copy is made again for every entry" | Each is caught by a copy of its story in which the spare's acknowledgements are lost | A spare that follows the log hides both. The old stories still run unchanged |
| The simulation's `grown` | It is also true once founded cells have helped each other | The real `recover` then takes all cells together, and the simulated operator must too |
| `TestAMemberThatMissedASplitKeepsTheUpperHalf` | It shares its set-up with three more stories | It still requires the key in the child |
| `carryLargeValue` | Its slowest link is that of 0.8 again | [The product was fixed](../bugs/standby-delays-large-writes.md) |
| The plant "a salvaged copy follows the log across a recovery" | It is gone, and `TestASpareCopyIsMadeAgainAfterARecovery` plays its case | A recovery now leaps the index too, so no older log fits. The guard stays for recoveries by release 0.8, which the simulation cannot play |
