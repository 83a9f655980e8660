# Starved hosts spent half of the standbys

**Found by** a model tester, on real processes (`test/faults/limits/starved_hosts_spend_the_standbys.py`).

**How it showed.** No machine was lost. After a minute on shared hosts the standbys fell from 2,400 to 1,472, and a third of the shards were degraded for seconds.
If a pool was lost at about that time, they fell from 570 to 26, and were at 215 fifty seconds after the loss.

**Cause.** A machine that had been slow for a minute counted as departing, like one with a notice. So every shard promoted its standby at once. On shared hosts an eighth of a cell nearly always qualifies.
Where a shard had no standby left, the slow voter called for a repair, and repairs go before new standbys.

**Fix.** Its copies count until they are replaced, which routine moves do, after any rebuilding of standbys (`planner/slow.go`). It takes no routine copy, and no seat in a team. If no machine can take a voter's copy, that voter changes places with the standby.
Operators' tools and the autoscaler still take the machine for one that is leaving.

The tester's patch left starved machines their replicas. That would have ended a promise, and kept voters on the worst hosts for good.

**Result.** At least 2,379 shards kept their standby. Beside a loss, standbys rose without a setback, from 570 to 976 in the same fifty seconds. That is the routine pace, at its slowest.

**Cost.** Emptying takes as long as the copies do, where voters left in seconds. It leads nothing meanwhile, and requests pass it over. The run copied 11% of the stored bytes, against 6% with a fifth of the standbys still missing.

**Tests.** `TestSlowMachinesAreEmptiedWithoutSpendingStandbys`, `TestStandbysAreRebuiltBeforeASlowMachineIsEmptied` and `TestASlowMachineThatNoOtherCanRelieveKeepsOnlyStandbys`. The script now wants 95% of the standbys to stay, and not 90%.
