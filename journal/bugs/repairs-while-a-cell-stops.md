# The last nodes to stop moved shards into one zone

**Found by** `test/faults/graceful_stop_then_zone.py`, in 2 of 15 runs on a busy machine.

**How it showed.** All nodes got `SIGUSR1`, and were started again without one zone. 3 and 6 of 60 shards stayed down.

**Cause.** Nodes that led nothing stopped at once. The others waited 5 s for someone to take their leads, and one of them planned. It replaced the voters that had stopped, and the disks showed three in the zone that then stayed away.

**Fix.** While every machine that answers is at risk, a planner leaves a shard alone for 10 s after a member that was at risk has gone silent, unless another has a notice (`planner/stopping.go`).

**What else was weighed.** Stopping at once when no successor is left. A node cannot tell the others' signal from a cloud's hint, and signals that come a moment apart would leave the same gap.

**Cost.** In a cell with no on-demand machine, and a hint for every other, a silent death is repaired up to 10 s later.

**Test.** `TestNoShardIsRepairedWhileItsCellStops`, with a plant.
