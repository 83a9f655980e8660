# A gateway as one Redis

[Transactions](transactions.md) made commands across tags atomic. This entry is about the gateway's part: keeping a connection's commands in order, and what that costs.
Before it, a worker found a queued id before its order in 323 of 5,747 reads. Afterwards that was 0 of 6,539.

## The figures

Three runs of each commit in turn, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else: `bench/compare --only spotkv --quick`, and `bench/one-redis` with `SECONDS_EACH=4`.
"Before" is the third release, `19472a2`, so those rows also hold everything else that changed up to `b1967a2`. The light load and its wave stand in for the main job's traffic, which pipelines nothing.

| Work | Before, or to compare | Now | Target | Met |
|---|--:|--:|---|---|
| 5,000 a second: p99, ms | 3.2, 4.5, 7.5 | 2.9, 3.0, 3.4 | Within 5% | Yes |
| The same: CPU an operation, µs | 755, 757, 840 | 674, 684, 751 | Within 5% | Yes |
| The same in a wave: p99, ms | 3.2, 3.4, 3.6 | 2.8, 3.1, 3.4 | Within 5% | Yes |
| The same in a wave: CPU an operation, µs | 630, 639, 659 | 525, 561, 601 | Within 5% | Yes |
| Unpipelined peak, thousands a second | 130, 143, 160 | 136, 143, 147 | Within 5% | Yes |
| Pipelined peak, unordered | 191, 192, 227 | 159, 171, 190 | | |
| Pipelined peak, in order | | 21, 23, 23 | | |
| Two tags against one write: p50, ms | 1.21, 1.25, 1.31 | 2.86, 3.14, 3.22 | Twice | **No:** 2.2 to 2.7 times |
| 1,000 writes against unordered: p50, ms | 19.1, 19.7, 20.4 | 31.1, 34.1, 35.5 | Three times | Yes: 1.6 to 1.8 |
| node-redis at 1,000 a second against unordered: p99, ms | 2.6, 2.7, 2.7 | 9.2, 12.8, 15.3 | Twice | **No:** 3.5 to 5.8 times |
| The same: p50, ms | 0.80, 0.82, 0.84 | 1.36, 1.48, 1.70 | | |

A peak must keep p99 under 50 ms. In order, that allowed only 16 to 24 commands on each of 32 connections, which then go one by one: see below.
A command on a shared connection waits for the batch before it and then takes its own, so two transactions in turn are already over twice the unordered p99.

Order is on by default all the same. An application that relies on it gets wrong answers without it and no error, and one that needs the speed can say so in one setting.

## Opting out

| Option | Verdict |
|---|---|
| A command, such as `CLIENT ORDERING OFF` | A pool would need a hook for each new connection, and Redis or an older gateway would refuse it |
| A second port | One more thing to secure and to balance |
| The connection's name | Chosen. Every library sets one on each connection, and to other servers it is only a name |

## When to batch

A batch makes a pipeline take a few round trips. But it locks and logs every key, those that it only reads too. The first version batched every queue that had two tags.
With 2,000 pipelines of 16 on nine nodes that shared two processors, 1,400 commands a second succeeded and 63,828 failed in 20 s. The third release's lanes had served 33,600 a second.
Convoys made that 8,600 a second, with 2,005 failures. These are thousands of commands a second at 70% reads, from one run each on a machine that other work kept overloaded:

| Connections × depth, on 20,000 Zipf keys | Always batch | The same, with convoys | Never batch | Unordered |
|---|--:|--:|--:|--:|
| 4 × 128 | 4.5 | 24 | 5.0 | 100 |
| 32 × 4 | 2.0 | 8.3 | 16 | 42 |
| 32 × 16 | 2.9 | 13 | 23 | 92 |
| 32 × 128 | 4.2 | 86 | 18 | 193 |
| 512 × 16 | 1.4, with errors | 92 | 61 | 250 |

A batch supplies the concurrency that few connections lack, and many have it already. So a queue is batched only if it is longer than the number of connections that have such a queue.
That needs no constant and no memory of failures, and picks the better column in four of these five rows. With it the overloaded cell served 17,400 a second, and none failed.
A budget of locked keys, and a window that shrinks on conflicts, were considered and not built. The price is that a pipeline of 100 beside 100 others takes a round trip for each command.

## Why the peak in order is low

The guesses were conflicts on Zipf keys, convoys, and reads that take locks. The first cause is none of them. The peak has 32 connections, and at the depths that keep p99 under 50 ms nothing is batched. So 32 commands
are in flight, as without pipelining. The unpipelined peak is higher only because it opens more connections.

These are thousands of commands a second from `spotkv bench --connections 32 --keys 50000`, with six nodes on five cores of a machine that was two to three times oversubscribed. Each has two runs of 1.5 s, so they are hints.

| Depth | 1 | 16 | 24 | 28 | 32 | 64 |
|---|--:|--:|--:|--:|--:|--:|
| Batched if longer than the number of connections | 7.5, 6.6 | 12, 9.6 | 13, 11 | 13, 10 | 8.3, 8.6 | 34, 30 |
| If longer than 16 and half of the further connections | 7.6, 7.8 | 8.8, 13 | 8.3, 8.9 | 21, 26 | 23, 25 | 31, 34 |

At the threshold itself some connections batch and others do not, presumably waiting for those batches' locks. That is the worst depth, with a p99 three times its neighbours', but still about as fast as one command at a time.

| Tried | Result | Verdict |
|---|---|---|
| A lower threshold, as above | Twice the rate just under the old one, but the dip moves with it. With a quarter in place of the half, an overloaded cell with uniform keys served 11 for 18 thousand a second at 500 × 256, and 8.8 for 12 at 200 × 100 | Not taken: it suits one benchmark and costs under overload |
| Holding each convoy 2 ms for its members' next requests | Within the noise | Not taken |
| A stream stays with the convoys while another member names one of its tags | See below | Taken |

A stream used to go alone again a second after its conflict, to see if its keys were still crowded, and then it and a convoy gave way to each other. Three runs of 3 s each in turn, on the same machine:

| Connections × depth | Before: thousands a second | After | Before: p99, ms | After |
|---|--:|--:|--:|--:|
| 32 × 48, uniform | 12, 24, 22 | 10, 31, 29 | 336, 174, 242 | 283, 79, 70 |
| 32 × 48, Zipf | 28, 30, 37 | 19, 36, 39 | 133, 110, 68 | 131, 78, 87 |
| 32 × 128, Zipf | 22, 35, 45 | 23, 39, 43 | 283, 252, 190 | 319, 180, 166 |

Builds and tests ran beside the first pair. Only the first row shows a gain beyond the noise, and the guess was that it would not matter to the peak. A quiet machine of 32 cores (AMD EPYC) then said otherwise.
Each row is one run of 2 s a depth, on the data and cluster of `bench/compare`, in thousands a second with p99 in ms. "Stays" was a prototype that kept every member of a shared convoy, whatever its tags.

| Threshold | Stays | A transaction counts as, in reads | Depth 1 | 24 | 32 | 48 | 64 | 128 | node-redis: p99 in order, and unordered |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| As it is | No | 10 | 17 (4) | 24 (37) | 18 (99) | 57 (68) | 67 (74) | 81 (110) | 7.6, 3.7 |
| Lower | No | 10 | 20 (3) | 17 (79) | 40 (62) | 56 (75) | 67 (72) | 72 (129) | 13.6, 3.1 |
| Lower | No | 20 | 18 (4) | 17 (74) | 34 (75) | 56 (58) | 66 (96) | 79 (115) | 15.5, 3.6 |
| Lower | Yes | 7 | 19 (4) | 18 (76) | 44 (38) | 58 (40) | 71 (35) | 85 (97) | 8.3, 2.5 |
| Lower | Yes | 20 | 19 (4) | 18 (69) | 30 (94) | 56 (37) | 63 (60) | 73 (100) | 11.1, 3.3 |
| As it is | No | 1,000 | 19 (4) | 25 (35) | 27 (43) | 20 (90) | 18 (137) | 14 (328) | 5.8, 2.4 |

So convoys had three times the peak's rate all along, and only those collisions kept their p99 over 50 ms. `bench/compare` was not run again for this entry, and its search stops after two depths that fail, so it may still miss them.

For the shared node-redis connection, no setting met the target in a way that repeats: the same one gave 2.0 and 4.4 times. Never making a transaction (the last row) had the lowest p99, 2.4 times unordered, but ruins deep pipelines. At 0.4 ms a read and 1.25 ms a write, one by one keeps it busy 65% of the time, so its p99 is mostly queueing. A transaction that commits in one round would shorten that.

## A shard that is down

Unordered, all of a pipeline's commands are held together, so dead shards cost one hold. In order, each command on one was held in its turn: 1,000 writes took 41 s, and 1,000 reads 58 s, while a tenth of the keys had no majority.
The guess had been that the router's early refusals would do. They take a round of the voters each, and a write's hold did not count for reads.

A call now says how long its command has waited, and the router refuses it at once if its shard has failed meanwhile (`router/outage.go`). With a thirtieth of the keys down,
the first pipeline then took 3.0 s, the first of reads 4.5 s, and later ones 0.5 to 0.8 s, against 0.2 s unordered. Giving late commands a short hold instead would have made healthy writes `UNKNOWN`.

## Before the cluster is upgraded

A gateway could find out by trying a transaction. But `MULTI` must refuse a second tag as it is queued, and splitting a command after the fact would be a second way to split it.
So nodes name their format in each answer about the map. A leader may learn it a moment after the gateway, which then repeats the batch.

`--split-mset` stays, since settings files have it. It now matters only below format 3.

## A client that closes

Giving a batch up at once would refuse every `MSET` from `nc -N`, which ends its input before the reply. The gateway instead holds other connections' commands on those tags, and gives the batch 100 ms.

## Counting keys

`DBSIZE` asks every shard, 200,000 in the main job, and monitors send it every few seconds. Putting it behind `--allow-flush`, as `KEYS` is, would make operators turn on `FLUSHALL` to count keys.
So a huge cluster's count is shared for a minute. `INFO keyspace` may read every key, which no sharing makes bearable, and is refused there. Neither was measured at that size.
