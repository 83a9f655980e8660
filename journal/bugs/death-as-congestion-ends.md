# A machine that died as congestion ended was found seconds late

**Found by** the simulation: seeds 2710017684 and 2710025906 at `805eb72`, and 2700018348 at `cb26338`.

**How it showed.** An idle shard had no leader 2 s after its leader's death. In the third seed the leader went deaf, and a write got `UNKNOWN` after 4 s. Each followed a story in which all frames between nodes were 400 ms late.

**Cause.** A machine's suspicion timeout is three times its own last round trip, if that is longer than the cell's. One that fell silent as the delay ended kept its 800 ms, and so a timeout of 2.4 s, while all others answered in 2 ms.

**Fix.** Its round trip is reduced by as much as the cell's slow round trip has fallen since it was measured (`roster/suspicion.go`). With only that change, all three seeds pass at their commits, through the same faults.

**What else was tried.** Nothing. A pause between the simulation's stories would only have hidden it.

**Cost.** Machines that were slow together, enough of them to stretch the cell's timeout, are given up sooner if they then fall silent. One slow machine keeps its own timeout.

**Test.** `TestADeathJustAsCongestionEndsIsFoundSoon`.
