# After a reboot, one machine's old log stood for its whole cell

**Found by** the simulation. `TestMachinesThatStartLastEndNoLifetimeEarly` began to fail after a change that had nothing to do with clocks.

**How it showed.** Two cells share shards, and all reboot with no time daemon. A node took a time, and 200 ms later moved it on by 212 ms. Lifetimes that began in between would end that much early.

**A wrong guess.** It failed in 4 of 41 deals of the delays, and release 0.10 in none of the same 41, so it looked new. Over 200 more deals, 0.10 failed in 4.

**Cause.** A node must hear the other cell first, but any one answer counted. It asks four of that cell's machines, and those gave only their own logs' times.
The same rule allowed far worse: if the one machine that is up had stopped a minute before the rest of its cell, the time leapt by that minute.

| Option | Verdict |
|---|---|
| Ask every machine of the other cells | Thousands of pings from each node, in the full fleet |
| Let a machine speak once it has heard whoever is up in its cell | It mended the 212 ms in 241 of 241 deals, but not the minute |
| **Let it speak once it has heard most of its cell, and has taken their latest time** | Chosen |

**Cost.** After such a reboot, a cell now waits for most of each cell that shares its shards, where one machine was enough. A node of 0.10 speaks for its cell only once it is sure of the time.

**Test.** The case "another cell, but for one machine" of that test, and a planted bug.
