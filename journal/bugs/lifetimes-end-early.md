# Two machines can move a cell's time on, and end lifetimes early (open)

**Found by** a model-made reading of [running time](../running-time.md).

**How it showed.** In the simulation two counters ran five times too fast, and keys with a minute to live were gone after 40 s.
A test of the clock alone shows the same for two machines that stopped last and start last, with no time daemon. In ten simulated cells that case ended no lifetime early.

**Cause.** A node moves up to any time that two peers are sure of.

**Fix.** None.

**What was tried.** These were worked through, and not built:

| Remedy | Why not |
|---|---|
| Ask for more than two | A shard's last few machines must still agree on a time, and any number has the same bug with that many counters |
| A late starter takes its peers' time, even behind its own log | If two machines that stopped a day earlier start first, every shard's log is a day ahead, and no lock expires for that long |

**Test.** `TestOpenBugTwoFastCountersEndLifetimesEarly` and `TestOpenBugTheLastMachinesToStartMoveTheTimeOn`.
