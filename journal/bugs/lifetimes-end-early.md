# Two machines can move a cell's time on, and end lifetimes early (open in part)

**Found by** a model-made reading of [running time](../running-time.md).

**How it showed.** In the simulation two counters ran five times too fast, and keys with a minute to live were gone after 40 s.
A test of the clock alone shows the same for two machines that stopped last and start last, with no time daemon. In ten simulated cells that case ended no lifetime early.

**Cause.** A node moved up to any time that two peers are sure of.

**Fix.** A node that is sure goes by most of the machines that are not silent, both up and back (`Clock.conform`). Of two halves the later goes back, which ends nothing early.
One that is unsure still follows any two that are sure, so machines that restart drag no survivor back. Another cell counts by most of a panel from that one cell, and only forward.

**What else was tried.** A majority of the whole table, with the node's own wall clock in its place where there is none. It was built, and dropped on reading: two halves of a cell, or the rest of one that had lost many, would have stayed apart.

**Cost.** A minority that ran on out of touch, while most of the cell rebooted unsynchronized, is now set back. Its shards' keys expire late by the downtime. Before, the others' new lifetimes ended early by as much.
In a large cell a node that trails needs a second, wide census.

**What is left.** Machines that start first, with no time daemon, may be a minority that stopped earlier. Or they are a cell that is cut off from another with which it shares shards. Their time leaps when they hear the rest, and lifetimes that began meanwhile end early.
To keep their time would stop every other shard's for the difference. To hold writes would stop a cell that has really lost the rest. An offset that each shard logs would do, and was not built.

Seed 17995126323524 at `397fcde5` ended a lifetime of 2.3 s within 0.8 s, after three losses of power everywhere. Its nodes had started on times 3.9 s apart, and one was still that far behind most others when the key was set.
That looks like the same case. It was not traced further, and the majority's wide census may make it last longer than before.

**Test.** `TestTwoFastCountersEndNoLifetimeEarly` and its plant, and `TestTheLastMachinesToStartDoNotMoveTheTimeOn`. `TestOpenBugAMajorityThatStartsLastMovesTheTimeOn` shows what is left.
