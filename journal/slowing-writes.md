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
depth alone, and halves with every two sublevels. A deeper level slows the writes that deepen it, so it settles by itself. In those
runs it swung from no limit down to 4 MB/s a node during each compaction, and checkpoints never had to wait.

## What is left

A node slows only the shards that it leads, which are a fifth of what it writes. One slow disk among fast ones therefore still reaches the
limit, and its replicas fall behind and catch up by copy.
