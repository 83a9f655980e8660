# Timeouts that stretch

How round trips are measured, and who raises alarms, has since changed: see [failure detection](failure-detection.md).

## The problem

A dead leader must be replaced within half a second, so a machine is taken for dead after 150 ms without an answer. Without
leases a false alarm costs only an election, and we took that to mean that false alarms are cheap. With 256 nodes on 32 cores
they were not. A wave used up the processors, answers came late, and every late answer set off a broadcast, a hundred
elections, and perhaps a new planner with a full report from every node. That used more processor. Between 8,000 and 22,000 of
25,600 shards were unavailable, and had not come back a minute later.

## Detection time against false alarms

| Timeout | A pool and a machine die silently: longest stall | The starved cell |
|---|---|---|
| Fixed at 150 ms | 252 ms | 8,000 to 22,000 shards unavailable; no recovery |
| Fixed at 3 s (not run) | Over 3 s | Presumably as below |
| Three times the slow round trips, from 150 ms to 3 s | See `docs/waves.md`; unchanged while answers are prompt | Mostly under 200 shards unavailable, 9,799 in the worst sample; one client error; all healthy after 55 s |

Elections, leadership transfers, resends and reports all go by the same `Roster.SuspicionTimeout`. A silent planner also keeps its place for 750 ms,
and a machine is told to check all its replicas only after a second of silence.

## What counts as slow

The first version timed a probe from its first ping. The simulation rejected it in 2 of 2,000 seeds: a partition that had
just healed looked like a slow cell, and the next real death took over 2 s to notice. Now a pong echoes its ping's time, each
machine counts by its fastest answer in 400 ms, and it takes two slow machines, since one may just have been paused.

## What is left

Stretching keeps the cell alive, but nothing slows the repair when processors, not links, are short. In that run p99 was about
a second until the last copy was made.
