# `SIGTERM` from a loop left shards that needed every last machine (open)

**Found by** a model-made test of the operator's tools.

**How it showed.** Six nodes got `SIGTERM` 0.3 s apart, and were started again without one zone. A fifth to a half of the keys could not be read. With the signals 2 s apart, the last node alone was enough.

**Cause.** There were two. A shard was kept from parking on one voter that is about to go too, but not on two. That gained it moments, and it then needed both.
Also, until the last signal comes, a loop is a wave that spares some machines. The planner moves voters to those, and puts three in a zone if they leave it no choice.

**Fix.** A shard does not park if all its voters that would stay have 30 s or less, while no machine of the cell stays. The second cause is left: it needs three pools in a zone, and showed with 9 and 12 machines.

**What else was tried.** Nothing was built for the second. A planner that never crowds a zone would leave voters on machines that a real wave takes. One that spreads them again once all machines are doomed would copy to machines that are leaving.

**Cost.** If a whole cell is taken within 30 s, its shards stop at their third deadline and not their last. A new machine that comes only after that, or a notice that is withdrawn then, finds no parked shard, and `recover` is needed.

**Test.** `TestAShutdownInALoopOutlastsAZone`, `TestNextConfig` and `test/faults/stop_all_in_a_loop.py`. `TestOpenBugAShutdownInALoopCrowdsAZone` shows what is left, as that script may with `NODES=9`.
