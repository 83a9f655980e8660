# `SIGTERM` from a loop left shards that needed every last machine

**Found by** a model-made test of the operator's tools.

**How it showed.** Six nodes got `SIGTERM` 0.3 s apart, and were started again without one zone. A fifth to a half of the keys could not be read. With the signals 2 s apart, the last node alone was enough.

**Cause.** There are two. A shard is kept from parking on one voter that is about to go too, but not on two. That gains it moments, and it then needs both.
Also, until the last signal comes, a loop is a wave that spares some machines. The planner moves voters to those, and puts three in a zone if they leave it no choice.

**Fix.** For the first cause, a cell in which every machine has only a signal parks no shard, and [salvages its last copies](../last-copies.md) if it was a wave after all. For the second, a copy that would give one zone a majority is made at once, but is not promoted while every leaving voter has only a signal, and over 6 s. Once it is a shutdown, it is not promoted at all (`membership/linger.go`).

**What was tried.** In `7254f30` a shard did not park if all its voters that would stay had 30 s or less, while no machine of the cell stayed. That mended the first cause, and was undone when a model-made test of it lost a cell's data.
Three of five machines got notices, the other two 24 s later, and replacements came just after the first three had gone. No shard had parked, so none could move, and all four were lost (`test/faults/waves/last_two_not_parked.py`). `54dfc73` lost nothing.
A wait is better than that loss. Not parking only where the last two outlast the third by a few seconds was not built: it would give two voters [the loss that remains for one](last-voter-not-parked.md), and leave the second cause.

A planner that never crowds a zone would leave voters on machines that a real wave takes. At first the promotion went ahead once a voter had stopped, and all 16 shards still stayed down with the signals 2 s apart.

**Cost.** A real wave that comes by `SIGTERM` alone, and leaves no other choice than one zone, ends those moves only in the last 6 s. Machines that are killed before then can cost the majority. A cloud's notice never waits.
A loop that lasts longer than that is [still a wave](shutdown-of-all.md).

**Test.** `TestAShutdownInALoopParksNoShard`, `TestAShutdownInALoopOutlastsAZone` and `TestSignalsToTwoZonesStillMoveEveryShardToTheThird`, with two plants. `test/faults/stops/stop_all_in_a_loop.py`, also with `NODES=12 BY_ZONE=1`.
