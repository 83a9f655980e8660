# One late machine of an old release stopped every upgraded node

**Found by** a model tester, on real processes.

**How it showed.** A cluster of 0.2 was upgraded by one stop, while one machine was down. That came back on the old program, and the six upgraded nodes exited within 8 s.

**Cause.** A node that heard a release below its floor always took itself for the one that was upgraded out of turn.

**Fix.** It stops only if it has heard more such machines than its cell has that it can work with, itself included. Otherwise it ignores them, and logs each once.

**What else was tried.** On paper, telling the late one to stop. A node that judged wrongly would then stop a whole older fleet.

**Cost.** The late machine shows as silent until it is upgraded. A [long shutdown of the last old node](last-old-node-away.md) still closes the way back.

**Test.** `TestOneLateMachineBelowTheFloorStopsNoUpgradedNode`, and `test/faults/upgrades/straggler_stops_the_fleet.py`.
