# The dip between rounds and trains, and the jam

This work is model-made, and so are its tests. Real processes are `bench/peak --keys 100000`: six nodes and the gateways on 16 cores of a machine of 32, Zipf keys of 1 KiB, 70% reads and 32 connections.
Samples last 1.2 or 1.5 s. Figures are thousands a second, with the p99 in ms in brackets. Each table is from one machine.

## The problem

`bench/compare` gave ordered pipelines on 256 shards a peak of 26,000, where release 0.9 had 33,000. That looked like a regression. One run of each build at each depth showed that it was none:

| Depth, on 256 shards | 4 | 8 | 16 | 32 | 64 | 128 |
|---|--:|--:|--:|--:|--:|--:|
| Release 0.9 | 10.5 (30) | 10.8 (41) | 17 (57) | 31 (52) | 37 (119) | 58 (141) |
| Before this work | 22 (14) | **16** (31) | 23 (36) | 38 (38) | 57 (52) | 77 (99) |

[Rounds](rounds.md) had doubled the figure at depth 4. The search stopped after two depths that were no better, and so never came to 32. It now goes on until two depths in a row miss the limit of the p99, for every store.

The dip is real, though. At depth 8 some pipelines fitted in four rounds, and the rest were trains. Counters showed trains of 40 requests on 30 shards, nearly each of which took an entry of its own to end.
Their tries met the others' plain writes, so a third to a half of the trains drew tickets, though there was one gateway. The rounds waited for the trains' locks in turn.

## Which pipelines go in rounds

One run each. The first rule is the old one.

| Rule | Depth 6 | 8 | 12 | 16 | Four gateways: 8 | 16 | One connection, 44 shards: 8 writes |
|---|--:|--:|--:|--:|--:|--:|--:|
| Up to 8 requests in up to four rounds | 12.5 | 12.2, 18.8 | 10 | 15 | 13 | 16 | 2.8 |
| Also up to 8 where shards are crowded; up to 16 with four gateways | 20.5 | 21, 25 | 15 | 18 | 26 | 28 | |
| All up to 16 | 25 | 27, 31 | 28 | 26 | 30 | 31 | **1.1** |

Crowding is a poor signal, since it ends a second after the trains do. Length alone serves most, but a lone pipeline of writes would take a saved round for each.
**So a pipeline of under 16 goes in rounds if at least half of it reads.** A round logs nothing for a read, and a train logs up to two entries. At 70% reads, about one pipeline in twenty is then left as a train.
At 16, trains on 44 shards serve as many as rounds do: 34 against 32.

Three runs in turn on 256 shards. The newer build also had the patch below, which acts only after a wait of 200 ms.

| Connections × depth | Before | After | Worst p99: before; after |
|---|--:|--:|--:|
| 32 × 4 | 27, 28, 30 | 28, 27, 28 | 10; 11 |
| 32 × 6 | 17, 21, 23 | **24, 26, 27** | 28; 17 |
| 32 × 8 | 14, 19, 21 | **24, 27, 27** | 36; 23 |
| 32 × 12 | 16, 20, 24 | **28, 28, 29** | 38; 26 |
| 32 × 15 | 17, 24, 26 | **29, 28, 29** | 52; 30 |
| 32 × 16, trains in both | 18, 24, 30 | 27, 26, 26 | 41; 32 |
| 256 × 8 | 36, 45, 49 | **56, 54, 63** | 116; 75 |
| 32 × 8, four gateways | 13, 14, 2.7 | **27, 28, 28** | 991; 19 |
| 32 × 15, four gateways | 17, 15, 17 | **29, 28, 29** | 72; 32 |
| 1 × 8 | **2.5, 2.4, 2.5** | 2.2, 2.0, 2.4 | 5.6; 7.4 |
| 1 × 15 | **3.3, 2.9, 3.3** | 2.4, 2.3, 2.7 | 7.4; 11.3 |

**The price is the last two rows:** on an idle cluster such a pipeline takes a tenth to a third longer. Pipelines of up to four requests, and so the main job's, go as they did.
In the simulation, with 12 gateways and up to 16 requests, the p99 on uneven hosts fell from 174 and 294 ms to 146 and 221, and on quiet ones rose from 54 and 60 to 64 and 72. That was with 16 still in rounds.

The change also showed [a bug](bugs/unconfirmed-train-failed-earlier-rounds.md).

## The comparison

`bench/compare --quick` at `4453d45e`, three rounds in turn on one machine. The host stole 0.6, 0.3 and 0.05% of spotkv's. The peers' writes were not run, for lack of time.

| | 70% reads (the depth) | All writes (the depth) |
|---|---|---|
| spotkv, 44 shards | 48 (24), 93 (85), 131 (128) | 76 (64), 55 (42), 65 (64) |
| spotkv, 256 shards | 54 (48), 49 (42), 33 (32) | 15 (14), 28 (24), 15 (10) |
| etcd | 61, 57, 73 | |
| Valkey | 481, 445, 426 | |

**The target of three times etcd is missed:** the medians are 1.5 and 0.8 times. The rise from 26 to 49 on 256 shards is the search's, since those depths are trains as before.
Writes on 256 shards had a median of 23 [earlier](cost-at-the-peak.md#the-comparison), and 70% reads on 44 had 111. Neither way has changed, and the ranges overlap. I did not trace why rounds differ so much.

## The jam: traced, and not changed

`TestTheTailOfPipelines` has the load: pipelines of up to 64 on uneven hosts, here with 4, 12 or 64 gateways. In the worst seed of four gateways, pipelines took 1.2 to 2.7 s for four seconds after the guard began.
With no trains at all, that seed had 0.3 to 0.6 s. So it is not the rounds that are slow, as [I had believed](cost-at-the-peak.md#fewer-shards).
**Each gateway judges the jam for itself.** Trains went on almost as often as with no guard, 309 against 340, and a pipeline in rounds waits for one at every hot key.

The p99 in ms, with the number of failed requests:

| Rule | 4 gateways, seed 3 | 12 gateways, seed 3 | 64 gateways, seeds 1 and 3 |
|---|--:|--:|--:|
| As it is | 2,300 | 922 | 967; 2,012 (64) |
| No guard | 2,124 | 2,193 (101) | |
| The guard lasts 1 s | 2,852 (410) | 920 | |
| No guard, and a shard where a train waits its turn is not blamed | 3,498 (1,558) | 729 | |
| A train that is called off comes back whole | 1,335 | 922 | |
| Any queue counts, however short | 666 | 754 | |
| The same for 1 s, and the wait in the yard does not count | 985 | 680 | 1,641; **5,730 (2,049)** |
| Always rounds, at two to three times the usual median | 523 | 533 | |

So to end the guard early is wrong. The queue is gone as soon as the guard begins, and with many gateways it is back at once.

`the-dip-shared-jam.patch` lets the shard judge, and tell every gateway that draws a ticket for how long. Any queue with a mark of 200 ms counts, for 2 s for each train ahead. It deletes `jam.go`. Seeds 1 to 8, on a later commit:

| Gateways | As it is | With the patch |
|---|---|---|
| 4 | 309, 779, **1,479**, 482, 613, 367, 246, 423 | 309, 584, 523, 390, 392, 272, 246, 423 |
| 12 | 613, 215, 752, 289, 610, 205, 385, 420 | 586, 215, 736, 415, 295, 205, 461, 353 |
| 64, without seeds 2 and 5 | 514, 1,417, 963, 774, 712, 860 | 594, 632, 910, 785, 707, 1,159 |
| 64, short pipelines with 1% of 32, seeds 1 and 3 | 175, 385 | 175, **583** |

If only queues of over four count, the shard misses the jams of four gateways: seed 3 had 2,497 ms, and 144 requests failed.

**It is not kept.** It helps four gateways, but short pipelines beside long ones got worse in one seed of two. On quiet real processes it seems to fire without need:
just after a load of depth 512 through four gateways, depth 64 served 21, 26 and 18 against 30, 31 and 34. The host stole 8% of the third run.

To leave the keys that a train only reads unlocked was not built. The hottest key is written by about three in four pipelines of 64, and so by nearly every train, which would still take turns.

## What stands in the way of deep pipelines

Through one gateway all trains want the hottest keys, so they run one at a time, and a pipeline lasts about two and a half of them: it waits for one, rides in one, and is confirmed beside the next.

| From counters in the gateway | Requests | Shards | Shards that need a further entry to end it | Time for the tries, ms |
|---|--:|--:|--:|--:|
| A train on 256 shards | 417 | 130 | 96 | 10.2 |
| | 1,480 | 166 | 101 | 17.2 |
| On 44 shards | 400 | 41 | 10 | 6.2 |
| | 1,360 | 43 | 9 | 10.3 |

That fits about 3 ms, plus 24 µs for each entry, plus 5.5 µs for each request. At depth 32 on 256 shards the servers use 4.3 of their 16 cores. Each node's one loop works for nearly half of a train's time, and all of them wait for the disk and the gateway together.
The loop's profile is flat: evaluating and proposing take a fifth of it, applying a fifth, and sending a fifth. `GOGC=400` and `GOMAXPROCS=3` changed nothing: 63 and 64 against 64 at depth 64.

Three times etcd within 50 ms needs trains of 3,000 requests in 16 ms, which the last term alone exceeds. So a node must spread a train's shards over several cores, or a train must be evaluated on top of the one before it. Neither is built.
