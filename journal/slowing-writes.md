# Slowing writes before storage stalls

## The problem

`bench/long-writes` writes flat out to data ten times the nodes' caches, faster than compaction can follow. Level 0 reached its
limit, checkpoints stopped, the log's backlog filled, and leaders refused every write until a compaction ended. Then all ran at full
speed again. In one minute the longest write took 2,032 ms, and nodes of 512 MiB held up to 638, much of it backlog.

## Options

| Option | Outcome |
|---|---|
| Delay each checkpoint more as level 0 deepens | Not built. Leaders take four checkpoints' worth at full speed and then wait, so at the sustainable 27 MB/s a node still stops for about 1.5 s in every 2 |
| Delay the log's syncs | Not built, though it needs no change outside the store. A quorum goes on without the two slowest nodes, so their backlog grows until they drop entries and need copies. A log that waits 2 s also marks its node as ailing |
| Refuse writes beyond a rate | Not built. Shards would compete by retrying, and an unlucky one could lose many times in a row |
| Queue writes at the leader's node, in order, at a rate that the store sets (`3310bad`) | 38,000 to 40,000 writes a second against 31,000. The longest took 521 ms in a run of 60 s beside other work, and 120 ms in one of 30 s |

The queue stands before the replicas, so to them it is delay on the network and needs no argument about safety. A write that has
waited 200 ms is refused as busy.

## The rate

A controller that searches for the sustainable rate would need tuning for each disk. Instead the rate is a function of level 0's
depth alone. A deeper level slows the writes that deepen it, so it settles by itself.

At first it halved with every two sublevels, down to depth 32. That was too steep where it mattered. A node sustains about 4 MB/s of its
own writes here, and the depth swings by many sublevels in each compaction, so the rate fell to a fraction of that. With 1,024 writes in
flight, the longest in ten minutes took 802 ms. The rate now falls as a power of the depth, by 8% a sublevel around 4 MB/s instead of 29%, and
checkpoints wait only at 48. [The first release's measurements](first-release-figures.md#long-writes) have the result. The price is a deeper level 0 for reads while writes are flat out.

The debt of a large write was first kept as a time. One of 4 MiB let in at the lowest rate then held the queue for 16 s, however the rate rose. It is now kept in bytes.

## What is left

A write is charged the size of its request, so scripts and `SETRANGE` that write much more pass too easily, until the backlog refuses them.

A node slows only the shards that it leads, which are a fifth of what it writes. One slow disk among fast ones therefore still reaches the
limit, and its replicas fall behind and catch up by copy.
