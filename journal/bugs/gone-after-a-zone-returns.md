# The status called a live machine gone after the planner's zone returned

**Found by** a model-made stress test on real processes.

**How it showed.** For 10 to 25 s after a cut of 70 s, in one run of six.

**Cause.** Each side had a planner, which gave up the other side's empty machines. Such ones are pinged only every 10 s and get no broadcast, and only a newer record cleared the mark.

**Fix.** An answer to a ping clears it. A planner that hears no more than half of its cell, and lacks some shards, gives up only machines that said that they would leave.

**What else was tried.** Each half alone. Of 20 seeds in the simulation, 9 failed before, 6 with only the first, 3 with only the second, and none with both.

**Cost.** In a cell that has silently lost most machines and some shards, the empty ones among those stay `silent` until the shards are recovered.

**Test.** `TestNoMachineIsGoneOnceThePlannersZoneIsBack`; `test/faults/network/zone_returns_with_planner.py`.
