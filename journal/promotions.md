# Pacing a wave's promotions

**The pace here is superseded by `one-queue.md`.** The batches remain. After a silent loss, [leaders now promote unasked](stand-ins.md).

## Problem

With [standbys](standby.md) a wave moves no byte, but every shard that it touches changes its voters within seconds. That takes three entries, and for a fifth of the
shards a leadership transfer. On one box that cost 3.5 ms of CPU and 38 packets a shard, and clients saw nothing. On separate two-core machines, which tunnel
their network and pay much more for a packet, the same 2,400 promotions took the writes' p99 from 16 ms to 126 for five seconds. It rose each second of the burst,
so a queue was building.

## Who orders a promotion

| Option | Why or why not |
|---|---|
| Each leader, by itself | It needs no planner. But the planner also gives up voters that a leader still hears, and levels machines by promotions, so an order would be needed as well. Each leader would also need a pace of its own |
| **The planner** | It has all the timeouts, and sees the whole wave. A leader acts alone only as the last resort, 3 s before a deadline or when it lacks a voter |

## Options

24 spot nodes on machines of their own, 2,400 shards, 7,200 operations a second, and a quarter of the nodes given notice. Each run had 15 s of calm and 10 s after the notice. Cells are the
three runs, in order. The first three rows ran in turn; the last ran after them, so its hosts may have been quieter. The hosts were shared, and one run's calm was ruined.

| Orders | Extra packets, thousands | Writes' p99, calm, ms | In the wave | Five voters, s |
|---|---|---|---|---|
| In order of shard, at a rate, over 3 s (`5c64d88`) | 103, 91, 95 | 22, 20, 26 | 150, 82, 137 | 4, 3.5, 4 |
| One to each leader in turn, over 3.5 s | 141, 122, 150 | 24, 19, 31 | 98, 47, 170 | 4, 4, 5 |
| Sixteen to each leader in turn (`c5269de`) | 65, 88, 74 | 20, 23, 193 | 47, 128, 422 | 4, 4, 6.5 |
| **That, with a bound on those under way** | 70, 72, 70 | 23, 24, 23 | 68, 66, 70 | 4, 4.5, 4 |

The packets repeat well, and say that batches win: one leader's messages to a peer share a frame, and its entries a sync. The latencies are too noisy to rank the first three rows.
The bound rarely held anything back, so its steadier figures may be luck. It stays because a fixed rate gives a cell that is falling behind more to do.

## Wrong guesses

- We expected the order of shards to batch well, since neighbours share their machines. But they have five different leaders, so a frame carried one or two.
- We expected scattering to be kinder than bursts. It costs half as many packets again.
- The first rate counted a shard again each time that it came back into line, so it sped up just when the cell was slow. It now goes by the most that were due at once.

## Left

On those machines a wave's promotions still triple the writes' p99 for four seconds, and stall some shard for 200 to 500 ms. We did not find the cause of the stalls.
Untried: leaving the retired voter's removal for later, which is one entry of the three, and taking more of the notice where the p99 rises.
