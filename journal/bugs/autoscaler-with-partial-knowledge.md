# The autoscaler did too much or too little when part of its world was broken

**Found by** a model tester of the operator's tools, on real processes. Each has a check in `test/faults/autoscaler`.

| How it showed | Cause | Fix | Test, and check |
|---|---|---|---|
| It drained and ended a seed | A name that did not resolve counted as no seed | It drains nothing meanwhile, and says so | `TestNoMachineIsDrainedWhileASeedsNameDoesNotResolve`, `autoscaler_drains_a_seed_without_its_name` |
| After rounds had failed, it drained on one reading | The window counted from the first reading ever | A gap of over one round begins it anew | `TestSpareMachinesGoOnlyAfterAnHourAndWhileAllIsWell`, `autoscaler_drains_after_a_blind_spell` |
| A dead, empty cell stopped all orders in a wave | A silent cell failed the whole round | It bars only drains and removals, since an order is always safe | `TestASilentCellBarsAllButOrders`, `autoscaler_waits_for_an_empty_dead_cell` |
| A refused order was repeated for ever, and the metrics froze | Only orders that the cloud had taken could go unfilled. Metrics followed only flawless rounds | A refused order stands as if it had been taken. Every plan is published | `TestARefusedOrderMakesItsGroupDryUntilItIsTaken`, `autoscaler_stuck_on_a_refused_order` |

To count a group as unfilled while it is below its target was the advice for the last. But a dry group loses its share of the target, so it would stop being dry in the next round, and the stand-in elsewhere would come and go.

**Cost.** A seed whose name is deleted for good stops all shrinking until it is taken off `--seed`. An order that was refused is still filled once the cloud relents, and that machine is given back later.

**Changed tests.** The test of spare machines had an autoscaler drain ten minutes after half an hour of seeing nothing. It now requires the whole hour. The test of a silent cell required an error and no plan, and now requires that error beside a plan with only the order.
