# Compactions and drops in a wave

## The problem

Once the start of a wave was spread out, slow writes followed the disk's traffic, not the copies'. A log write of 0.25 ms took 3 to
40 ms while a compaction ran at full speed, or while the file system discarded the tables that it had replaced. A calm, loaded cluster had
such a second too, with a p99 of 55 ms. A wave makes it worse: every installed or dropped shard deepens level 0, so all nodes compact together.

## Compactions

| Option | Outcome |
|---|---|
| Full speed | About 400 MB/s for one node. The calm p99 of single seconds at 90,000 operations a second was 5 to 55 ms |
| A fixed rate | Not built. One that suits a calm node stalls a loaded one |
| **16 MiB/s, doubled by each sublevel beyond six** (`a97d951`) | Chosen. Those seconds were 5 to 9 ms. A node that falls behind is back at full speed five checkpoints later |
| The same, doubled by every two | 21.5 and 23.8 ms against 25.6 in a loaded wave at 240,000 a second, but the script itself gave 19.5 without it. That is within the noise, and leaves less room before writes are throttled. Not kept |

## Drops

A small shard is dropped by a tombstone. One ingestion for each cost four syncs, 280 times a second in `wave.yaml`, so drops
were gathered for 200 ms (`f651010`). That was a mistake that only `three-pools.yaml` showed. A batch's table spans the whole key space,
so each adds a sublevel, and doomed nodes compacted at full speed without a break.

| Drops wait for | Written by the doomed nodes' compactions | Writes' worst 10 s p99 |
|---|--:|--:|
| 200 ms | 19.8 GB | 21.0 ms |
| **5 s** (`02b7a54`) | 5.0 GB | 4.6 ms |

A doomed node could skip its drops altogether. But checkpoints would then discard the log of replicas whose old state is still on disk,
and a machine that outlived its notice and lost power would come back as if on an old disk. A drop that waits in the store's queue
still goes before any later checkpoint. It does not wait on a nearly full disk, nor if it is the node's last.

## What is left

Deleting a table makes this disk discard its blocks, and the log's syncs then take up to 25 ms. Deletions are paced to 64 MiB/s a node,
but all nodes on a box share the disk. It is the likely reason why writes' worst window is often over twice the calm, when reads' is not.
