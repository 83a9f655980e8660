# Short pipelines in rounds

It is model-made. The argument is in [the manual](../docs/replication.md#pipelines), and the design that it started from is [here](takeover-and-order.md).

## The problem

The main job sends up to four commands on different tags in a round trip. Each such pipeline was a train: it locked every key, read or written, and took two saved rounds.
That was slower than one command at a time, and on uneven hosts it [collapsed](bugs/pipelines-collapse-on-uneven-hosts.md).

## Options

| Way | What a pipeline with several writes does |
|---|---|
| Trains | As before |
| One at a time | Each command waits for the last. Neighbours in one shard share a call |
| **Rounds** | The same, but neighbouring reads go together |
| Tries | From its first write to its last it is a train that skips the second saved round. The other reads are rounds |
| Tries from three writes on | Two writes go in rounds, since that is no slower than a train |

The tries were measured without what would make them safe against `recover`, so their figures are the best that the design could reach. `rounds-alternatives.patch` has the switch.

**Real processes.** 32 nodes and 1,024 shards on 32 quiet cores, three gateways, `spotkv traffic --rate 6000 --pipeline 4`, 4 s for each way in a random order, three clusters for each kind of disk.
Times are in ms. In one of the clusters with disks in memory the host was starved, and it has a table of its own.

| Way | Real disk: reads' median | Reads' p99 | Writes' p99 | In memory: reads' p99 | Writes' p99 |
|---|--:|--:|--:|--:|--:|
| No order | 1.0 to 1.2 | 3.0, 4.0, 4.3 | 3.5, 4.9, 5.1 | 3.0, 3.8 | 3.4, 4.3 |
| **Rounds** | **1.8 to 1.9** | **6.0, 6.1, 6.2** | **7.0, 7.6, 7.7** | **4.7, 4.9** | **5.7, 6.1** |
| One at a time | 2.3 to 2.5 | 6.8, 7.0, 7.8 | 8.3, 8.6, 9.3 | 5.1, 5.1 | 5.9, 6.0 |
| Tries | 2.1 to 2.2 | 7.8, 7.9, 8.1 | 8.3, 8.6, 9.2 | 5.4, 5.7 | 5.6, 6.1 |
| Trains | 5.6 to 6.0 | 22, 23, 24 | 21, 22, 22 | 12, 22 | 11, 21 |

| The starved host | No order | Rounds | One at a time | Tries | Trains |
|---|--:|--:|--:|--:|--:|
| Reads' median | 1.2 | 1.8 | 2.8 | 19 | 86 |
| Writes' p99 | 36 | 23 | 14 | 106 | 217 |

**The simulation,** with `go test ./internal/lab/detsim -run TheTailOfPipelines -pipeline-table 1 -v`. 24 nodes, 12 gateways, 1,500 requests a second for 10 s, one seed, before takeover was built.
One request a round trip had a p99 of 18 ms on quiet hosts, and 54 on uneven ones.

| Way | Quiet: median | p99 | Uneven: median | p99 | Failed |
|---|--:|--:|--:|--:|--:|
| Trains | 10.5 | 34 | 443 | 4,462 | 12% |
| **Rounds** | 6.2 | 29 | 24 | 124 | 0 |
| Tries from three writes on | 6.1 | 28 | 23 | 122 | 0 |
| Tries | 5.7 | 25 | 26 | 146 | 0 |

## Why rounds

- **Tries did not win even on quiet hosts.** The design expected 4.0 to 4.9 ms against 6.3 to 7.4. Its client had played the rounds without locks, and on uniform keys. With Zipf keys, tries meet each other, and reads wait for them.
- In a full cell the hottest key gets about 3,000 requests a second, and a saved round takes 15 to 30 ms. So it can be locked some 40 times a second. Pipelines with three writes alone would want it 100 times.
- Rounds need no new entry, no new format, and nothing of `recover`, backups or the feed.

Reading side by side gains a fifth of the median by itself, and a tenth of the p99 with a real disk.

## What it costs

- Rounds are at 1.4 to 1.7 times the p99 of no order, by medians. The aim was 1.3. Four writes take four saved rounds, and no design without locks or marks can take fewer.
- A pipeline is no longer all or nothing, which was never promised.
- If every call takes a second, the third write of a pipeline [no longer fits its hold](changed-tests/rounds.md).
- A gateway that hears a node seldom finds most values new. With 256 gateways that is about once a second, by estimate, so popular keys are read as if one at a time, and the reads behind them twice.
  A remedy must bring gateways fresher counts. A logical clock that all nodes share would not do: it shows that one event came after another only if they are linked.

## Counts

The design had each read name a count, and the voter compare. The gateway compares instead, so that any voter's answer can vouch for a value. The voter that gives the value is often the last to apply it.
The count is of applied entries, and not of steps. A node's monotonic clock is in every frame already, but a step reads it before it applies, and a frame of the last step may leave between the two.

## Long pipelines

Over four rounds a train is quicker: with up to 64 commands on quiet hosts, its p99 in the simulation was 69 ms against 182. But on uneven hosts those still collapsed, and in rounds they did not.
The trace showed a second cause. A train that waits for its turn holds locks, so after 0.3 s it is called off, and takes the shards where it waited for stalled. Its pipelines come back as a train each, and the queue grows.

| Rule | Up to 16, uneven: p99 in s, by seed | Up to 64, uneven: p99 in s | Of about 58,000, failed at 64 | Up to 64, quiet: p99 in ms |
|---|--:|--:|--:|--:|
| Always a train | 1.1, 0.8, 1.3, 3.9 | 3.2, 1.8, 5.3, 2.1 | 5,149 | 68 |
| Rounds if they are fewer than the last queued train took, or after a train was called off (`rounds-when-trains-queue.patch`) | 0.35, 0.38 | 4.0, 0.5, 4.6 | 1,160 of 43,000 | 108 to 177 |
| All in rounds for 2 s after a jam | 0.4, 0.6, 0.7, 1.4 | 2.5, 0.4, 2.1, 1.0 | 135 | |
| **All that use a jammed shard, for 10 s** | 0.4, 0.7, 0.9, 0.9 | 1.1, 0.5, 1.9, 0.8 | 55 | 71 to 80 |

I had expected the gradual rule to win. It failed because a pipeline in rounds meets the hot keys again and again, and each time waits for one of the remaining trains.
**This is a guard, and no cure.** The first jam still costs a second or two. The cure is order without exclusive locks, as by the design's marks in the log, which would replace this rule.

## Throughput

`DEPTHS=4,16,64 bench/trains peak many hot` on a quiet machine of 32 cores, three runs in turn with a build that has only trains. 32 connections, in thousands a second. Times are the p99 in ms.

| Gateways, depth | Trains | Rounds |
|---|--:|--:|
| 1, 4 | 11.8, 12.4, 13.5 (18 to 22) | 26.2, 26.4, 27.3 (10) |
| 4, 4 | 6.6, 8.4, 8.6 (33 to 55) | 26.9, 27.9, 29.9 (10) |
| 1, 16 | 21, 26, 30 (26 to 37) | **22, 23, 24 (46 to 49)** |
| 4, 16 | 15, 18, 20 (49 to 82) | 16, 18, 19 (69 to 91) |
| 1, 64 | 43, 65, 69 (41 to 82) | 61, 62, 66 (40 to 46) |
| 4, 64 | 23, 32, 34 (117 to 217) | 30, 34, 35 (99 to 117) |
| `MULTI`s on two hot keys, 64 gateways | 1.9, 2.1, 2.2 | 2.1, 2.3, 2.3 |

Depth 16 got worse. The likely cause is that some such pipelines fit in four rounds, and each of those rounds then waits for the locks of the others' trains.
So a pipeline of over eight requests is now a train whatever its shape, as it was in 0.9. That was not timed again, and neither were depths from 5 to 8, which mix the two ways.
[Later work](the-dip.md) timed them, and moved the bound.

**What stands between deep pipelines and three times etcd** is the last rows: trains on a shared key take turns, so four gateways serve half of what one does. The marks in the log are not built.

## Checks

`test/mutants/rounds_test.go` has the model's bugs that rounds can have, and those of counts: heard with the reply, from before a restart, of an earlier entry, and an expiry.
The connection's simulation found one real bug. After a failure, a run was cut behind its first patient request that had *ended*, which had meant failed. With rounds that may have succeeded, so later writes that had applied were sent again.

A client that ends its input, as `nc -N` does, is served only the run that is under way. At first a run ended at any error reply and at any transaction, so such a client's later writes got `NOTAPPLIED`.
No test had noticed. A comparison with 0.9 on real processes showed it. The run now goes on, unless its caller may repeat the request that got the error.
