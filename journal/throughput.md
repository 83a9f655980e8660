# Where the CPU goes

The goal was four times etcd's throughput on the same cores, and a third of its CPU an operation at light load. Current
figures are in `first-release-figures.md`. This is how they came about. All runs have six nodes and a gateway on 16 cores of a
virtual AMD EPYC, TLS, 200,000 Zipf keys and 1 KiB values.

## Under load: the cost is for each entry and each frame

The first profile was flat. Each node's one thread was 85% busy at only 23,000 requests a second, in steps of about 28
requests. With 256 shards nearly every write was a Raft entry of its own. Sending frames took 12% of the CPU, all on that
thread, and reading rows from Pebble 10%.

Commit `4254072` made four changes together:

- a busy shard gathers one entry while the last commits, and a quiet one still proposes at once;
- an entry holds each row once, however often its writes changed it;
- leaders cache the rows that they read;
- frames of eight messages or more are encrypted and written by another goroutine.

Timed in turn with its parent, three runs each, in thousands of operations a second:

| Load | Before | After |
|---|---|---|
| 70% reads, 32 connections × 256 | 171, 154, 159 | 231, 191, 201 |
| 70% reads, 4,096 connections × 1 | 144, 153, 153 | 226, 201, 227 |
| Writes, 32 × 128 | 94, 111, 101 | 151, 131, 157 |
| Cores at 5,000 a second | 4.3, 4.4, 4.6 | 4.7, 4.6, 4.7 |

We did not separate the four. The last row is what they cost elsewhere: perhaps 5%, at the edge of the noise.

## Then: compaction, and how a pipeline is read

The profile stayed flat, with the nodes' threads 70 to 80% busy and 12 of the 16 cores in use. So we switched one thing at a time, in
six rounds on an otherwise idle machine, with 32 connections at depth 384:

| Change | Thousands a second: median (range) | p99, ms | Kept |
|---|---|--:|---|
| None | 283 (229 to 291) | 70 to 125 | |
| Compact half as often, which in so short a run is hardly at all | 327 (300 to 354) | 50 to 58 | Compactions are spread out instead (`a97d951`) |
| The gateway reads 128 KiB at a time, not 16 | 305 (281 to 327) | 63 to 127 | As 64 KiB, and only while a client floods it (`425fe7e`) |
| Every frame is written by another goroutine | 291 (274 to 320) | 66 to 77 | For a sender that was lately loaded (`bda47af`) |
| A step serves its peers and sends, before it takes new requests | 277 (266 to 299) | 68 to 90 | No |
| Huge pages for the nodes' heaps | 283 (262 to 291) | 73 to 85 | No |

A pipeline that arrives in many pieces sends its hottest key's first commands alone, and the rest must wait for that call. Larger
reads save a round trip.

We expected longer steps to win, since they make fewer frames. On a faster and busier machine, two runs each, they did not: 512,000
and 455,000 as it was, 490,000 and 418,000 with steps at least 0.5 ms apart, and 439,000 and 315,000 at 1 ms. A closed loop pays for the wait six
times in each round trip. Putting off the sorting of a follower's rows until the checkpoint (`31a58f1`) took about a tenth of the work off a
node's thread by the profile, and showed no gain beyond the noise.

[Light load](waking-threads.md) and [sustained writes](slowing-writes.md) have their own pages.

## Not built

| Design | Expected | Why not |
|---|---|---|
| Several threads a node, each with a share of the shards | Would use the four cores that stay idle at peak | Smaller batches, and a spot machine has two cores |
| One confirmation for each peer, not for each shard | About 7% of a node's thread | A second argument for the safety of reads |
| Leases for reads | No round to the followers | A paused machine cannot trust its clock |
