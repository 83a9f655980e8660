# Two machines can move a cell's time on, and end lifetimes early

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

## The rest: a node waits for the logs that could move its time

The row was proposed as a term, since Valkey also ends a lifetime early when a slow clock is mended. A model-made test refused that: this fault needs no wrong clock, and Valkey is right under it.

| Option | Verdict |
|---|---|
| Count the downtime by the wall clocks, if most agree | It breaks a promise that stands. After a reboot on clocks that are all two hours fast, every cart would be gone |
| Have the late machines go back to the early ones' time | Their shards' logs are ahead, so their time would stand still for the difference |
| Begin lifetimes by the later of the running time and the wall clock, until most are heard | Never early, but a lock of a second could last as long as the downtime |
| An offset that each shard logs | A third scale of time, for a case that needs a reboot of everything with no time daemon |
| **Take no time until most of the cell, and each cell that shares its shards, is heard** | Chosen |

The last was turned down above, because it would stop a cell that has really lost the rest. But voters that lost power already wait for just those machines, so it adds a wait only after an orderly stop.
It ends by itself, too: elections and moves need no time, so dead machines are emptied and given up, and then no longer count. It applies only while no machine that answers knows its downtime, so one time daemon ends it.

Any two majorities meet, so the latest log in one is no earlier than the time that another has surely reached. A late minority is set back, as before.

**A wrong first form** let a node without a log of its own skip the wait. In the story, on-demand machines that held nothing took the early time, and two of those were enough for all the rest.

**Test.** `TestMachinesThatStartLastEndNoLifetimeEarly` replaces the test of the clock alone, which could not show a rule of the node. Before the change, a cell that started first leapt by 39 s when the other came.
Within one cell the same story had the opposite fault: the late majority was set back, and a new lifetime of 10 s outlasted its end.

`TestTwoFastCountersEndNoLifetimeEarly` now looks at its keys of a minute after 58 s, and not 40. With other delays its planted bug gained 18.7 s, which the test did not see.
