# The last nodes to stop moved shards into one zone

**Found by** `test/faults/stops/graceful_stop_then_zone.py`, in 2 of 15 runs on a busy machine.

**How it showed.** All nodes got `SIGUSR1`, and were started again without one zone. 3 and 6 of 60 shards stayed down.

**Cause.** Nodes that led nothing stopped at once. The others waited 5 s for someone to take their leads, and one of them planned. It replaced the voters that had stopped, and the disks showed three in the zone that then stayed away.

**Fix.** While every machine that answers says that it is stopping, a planner leaves a shard alone for 10 s after a member that said so has gone silent, unless another has a notice (`planner/stopping.go`).

**What else was weighed.** Stopping at once when no successor is left. Signals that come a moment apart would leave the same gap.

At first being at risk stood for stopping. A model tester gave every machine a cloud's hint: repairs took 10.6 s instead of 2.2, and crashes 4.5 s apart cost shards their majority. The signal now has its own mark.

**Cost.** None is known. Nodes of 0.8 do not set the mark.

**Test.** `TestNoShardIsRepairedWhileItsCellStops`, with a plant. `TestHintsForEveryMachineDelayNoRepair` and `test/faults/waves/hints_delay_standbys.py`.
