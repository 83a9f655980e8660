# Copies yield to the disk and the processors

The controllers described here were replaced by [one scheduler](one-scheduler.md). Only [the spare rate](spare-rate.md) now goes by how long requests wait.

## The problem

Copies slowed down only for a full link. With unlimited links, a pool reclaimed at half of the peak (`bench/loaded-wave`) had given a
worst 10 s p99 of 56 ms, which breaks the promise of 50. A traced run at 90,000 operations a second, on a faster machine, gave 24 ms:
the whole evacuation ran in one second, at 230 MB/s, and set off compactions. In that second the disk wrote 1,040 MB against its usual
310, and the p99 was 41 ms against 7. A notice of 30 s had been spent in one.

In `cell-256.yaml` the processors were the limit, and a shard stalled for 4 s.

## The signal

| Option | Why not |
|---|---|
| The round trips of grants, which pace a path | They use the best of a round, on purpose, so a busy processor does not show, and a disk never does |
| Requests' latency at the leader | It includes other machines' troubles, and a node that leads little has few samples |
| The kernel's pressure figures | Linux only, and for the whole machine |
| The planner paces its orders | One large copy would still run flat out |
| **How long writes to the log take, seen from the node's thread** | Chosen. It includes the disk, the scheduler and the node's own steps. Moves write to the log, so there are always samples |

Only the last was built. It is compared with the node's usual wait, since disks differ by more than a wave changes them.

A node must also know how slowly it may go. Each safe voter of a shard counts an equal part of the bytes that the shard lacks. Those
parts add up to the cell's backlog, so no message is needed. [Snapshots](release-0.7/snapshots.md) has the rules.

## Steps and dead ends

One run each. `cell-256` is 256 nodes on 28 cores.

| Version | Seen |
|---|---|
| The limit lowers the link's rate (`4bea378`), with [paced compactions](disk-work-in-a-wave.md) | The loaded wave at 90,000: 8.6 ms. But `cell-256` kept 22 cores busy at 850 moves a second, with a median of 300 ms for half a minute. A low rate meant chunks of 2 KB, and slow copies held senders' places: 8,000 refusals and 450 handshakes a second. The start of the wave had also raised the usual wait from 0.6 to 3.3 ms |
| The limit is taken 128 KiB at a time, before connecting (`3c926cd`), and the usual wait rises slowly | 850 moves a second on 15 cores, with a median of 0.8 ms and next to no refusals |
| Under strain, go down to what the deadline now needs | That need shrinks with the backlog. A few seconds of slow syncs near the end took `wave-strict` from 15 to 17.5 s, for no gain in latency |
| Keep to the most that was needed so far (`1d03c8e`) | 15 s. Strain alone now leaves about half of the notice spare |
| A node whose log is never idle copies no faster than that (`2cdd77e`, removed) | At 240,000 a second, the mean p99 of the wave's first ten seconds was 20.3 ms against 20.5, and calm was 16 in both |

Only overload takes a copy below its deadline's pace, and never an urgent one. A shard that keeps four safe copies loses just a source
by being late, while latency is a promise.

## Giving way for too long

Yielding bought latency with repair time, and at first too much of it.

| Seen | Cause | Change |
|---|---|---|
| `one-machine` took 6.5 to 11 s instead of 4, and `wave-strict` 17 to 21.5 s instead of 16 | On a noisy disk one round in five looks strained, which is enough to walk the limit down to the deadline's pace | Strain alone stops at 8 MiB/s (`d6f7377`) |
| Under flat-out writes a few megabytes took 45 s to repair | The usual wait dated from before the load, and followed it by a factor of e a minute | The least rate went from 64 to 512 KiB/s |
| A zone cut off for 3.5 s left a third of the shards with three voters in another zone, for as long as the load lasted | The repairs begun meanwhile went on as routine copies, at 16 KiB/s, and held up the moves that would undo them | The planner calls off such a copy if it would worsen the shard, and routine copies have a floor. That was not enough: fast repairs end within the cut, and the audit failed again. The moves back were slowed by their paths, which took busy processors for a queue. With a floor there too they took 10 s instead of 18 |

We first had a node take an overload as its usual wait once 3 s of giving way had not ended it (`3085213`, removed). A model-made review
asked for a case in which the copies themselves are the overload. In that model the usual wait ratcheted up, and writes waited 38 ms
on average. A fixed floor cannot do that.

`cell-256` pays for the floors. It now makes 800 to 1,100 moves a second on 24 cores, and its p99 stays at 300 to 1,000 ms throughout. With the nodes at a lower
priority than the gateway and the load it was still 100 to 280 ms, so that was not kept. We chose repairs that end over latency on a box with nine nodes to a core.

## What is left

At 240,000 operations a second the calm cluster already has its disk at 800 MB/s and 13 of 16 cores busy. A wave adds about 5 ms to the
p99 there even with copies at 17 MB/s in all. New leaders' cold caches, a sixth member in moving shards and earlier compactions are
the likely causes; no run separated them.

Senders do not yield. Reading a shard costs far less than writing, syncing and compacting it, and a receiver would wait on a slow sender
instead of trying another. That was reasoned, not measured.
