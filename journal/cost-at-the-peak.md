# The cost of an operation

This work is model-made, and so are its tests. `bench/peak` took the figures, unless they name another tool.

## A gateway of the full fleet

[In the full fleet](where-the-time-goes.md) a gateway used 200 µs for each of 2,300 operations a second. I expected work that grows with its 2,060 peers or 200,000 shards.
`bench/peak --full-fleet` puts a real gateway before one process that answers for all those nodes, each on its own port, over TLS and UDP, and with 2,300 changed routes a second.

| One gateway at 2,500 a second, on four crowded cores | µs an operation |
|---|--:|
| Before six real nodes and 256 shards | 166, 172 |
| Before the stand-ins, which answer in 8 to 16 ms | 143 to 178, in three runs |
| The same on one processor; always on four | 145 to 149; 220 to 234 |
| Pipelines of up to four | 137 to 149, in six runs |
| The same with huge pages | 127 to 156, in six runs |
| The same without, and with, on a quiet machine | 104; 99 |
| Stand-ins that answer in 40 to 80 ms, as they now do | 133 |

**The guess was wrong: the fleet's size costs a gateway next to nothing.** The price is that of a low rate, at which each request has its own wake-ups and packets, and finds every cache cold.
The kernel has 42 to 48%: sending 18 to 26, and sleeping and waking 7 to 11. No function of ours has over 2%. What does grow is small: the visit to each of 16 cells in every step is 1 to 2%, and watching the peers that owe an answer 0.8%.
I also suspected that bursts keep the process on many processors, which would cost half as much again. A log of the changes showed it on one from the fifth second on.

So nothing was changed for this. The stand-ins have no tunnel, firewall or shaped link, whose work the kernel charges to the sender, and that may be the rest of the 200 µs. Only fewer packets or longer ticks would cut it.

## The peak

Six nodes and a gateway share 16 cores of a machine of 32, with 100,000 Zipf keys of 1 KiB, 70% reads, and 4,096 connections with one request each. Samples last 2 or 3 s. Compare only within a row, since each is from one machine.

| Change, by itself | Shards | Before: thousands a second; µs on nodes + gateway | After | Kept |
|---|--:|---|---|---|
| A look passes over connections at rest | 12 | 143, 143; 42 + 46 | 196, 196; 30 + 40 | Yes |
| The same. The first pair lost 4 to 5% to the host, the second 1 to 4% | 256 | 103, 115; 62 + 52 | 148, 154; 40 + 43 | |
| TLS clients are served by the crew | 256 | 139; 39 + 57 | 139; 43 + 50 | Yes |
| 12 shards in place of 256 | | 148, 154; 40 + 43 | 196, 196; 30 + 40 | As 44 |
| Huge pages | 12 | 196, 196; 30 + 40 | 206, 203; 28 + 38 | No |
| The same | 256 | 148, 154 | 140, 155 | |
| Prefetching a round's connections | 44 | 117, 165, 172, 172; 35 + 44 | 180, 163, 187, 165; 35 + 42 | No |
| The loop writes its own large frames | 44 | 131, 188, 193 | 181, 181, 187 | No |
| The same | 256 | 156, 158 | 146, 147 | |
| The same, with unordered pipelines | 1 | 173, 172 | 149, 143 | |
| And workers are called only for whole rounds of 16 clients | 44 | 181, 181, 187 | 182, 175, 187 | No |
| Three gateways in place of one | 12 | 206, 203 | 223, 225 | |

The first cluster on a fresh machine was always slow, whichever build it ran, as the 103, 117 and 131 show. So the gain of the look on 256 shards is overstated, and one early pair made the loop's own writing look like a gain of 8%.
The patches that were not kept are in [cost-at-the-peak/](cost-at-the-peak/).

### The look, and not the router, was the limit

A profile of 0.9 said that the router's one goroutine binds near 165,000, and the plan was several routers. But each [look for closed clients](given-up-writes.md) also asked the kernel for the backlog of every connection with new input, under one lock.
That was only 7% of the gateway, and I had [dismissed it](one-executor.md#what-stands-in-the-way-of-the-peak) for that reason. A share of the samples says nothing of a lock: 3.3 µs of serial work bound the gateway at 145,000.

A connection that holds no command can start none before its next read, and that read shows the backlog anyway. So the look only notes when it passed the connection over (`gateway/rest.go`).
If the read then finds a backlog, the connection is blind from that earlier time, just as if the look had asked.

| Other options | Why not |
|---|---|
| Never ask in a look, as the prototype did | A connection with a write in flight could hide its close |
| Look through the process's own `epoll`, and keep the second for closes alone | It saves 1.3 µs more, but the lock would then cover all the poller's work, which is longer |
| Several routers | The router takes 3.4 µs, so it binds near 290,000. Three whole gateways gained 9%, since the cores are then full. They would part a batch's window, the order of reads and the fences |

### TLS

A TLS client had two goroutines, because a read of TLS may write, and no worker may wait. Now only the handshake has one. Beneath TLS a read that finds no whole record returns an error after which Go's library may be read again, and a write is only kept.
The library does not say whether it holds another record, so the meter counts those that have come whole. The gain above is from before the cheaper look, which needs the crew, and so would not have reached TLS clients.

### Fewer shards

With fewer shards, an entry and a round of reads carry more requests. A cluster of under 16 machines now begins with four shards for each, and not 256 in all, unless its shards never split. Two for each would be a little quicker, but under load they would all be too busy, and split.
I feared for the tail, since a shard's handover then holds up more of the traffic. It was better. In the wave of `bench/compare`, the worst p99 of writes was 3.6 and 4.2 ms on 44 shards, against 5.1 and 6.0 on 256.
The price is that a small cluster which gets many more machines before it has data or load uses them unevenly until its shards split.

That waited for a trace: pipelines of 64 through four gateways on 12 shards had a p99 of 640 to 1,210 ms in 0.9. It was not the few shards. On crowded cores it was 0.4 to 2.9 s on 12 shards, 0.6 to 0.8 on 44, and 0.8 to 3.6 on 256.
Every train holds the hottest keys, so the gateways' trains run one at a time. A profile of the slow phase showed polls and small frames, which fits `txn/jam.go`: once a train has queued for 200 ms, pipelines of any length go in rounds for 10 s.
A longer life for the queue's marks changed nothing. 0.9 has no such rule, so its tail was probably that of attempts which are called off after 300 ms. I did not confirm that.

**Merged appends and shared confirmations were not built.** They save work for each shard that a step touches, and so does having fewer shards. On 12 shards all of a node's handling of messages, beside evaluating and applying, was about 3% of it.
On 256 the prototype's 10 to 22% of the nodes' time is still to be had, by a change of protocol.

## Other interfaces

On one quiet machine with 256 shards, 4,096 callers reached 161,000 a second on the cluster port, and 148,000 through one Go client, which polls more and so costs the nodes 57 µs against 37. With 64 callers the gateway gave 31,400 and the Go client 29,600.
These are from `valkey-benchmark` with 64 connections, or 16 for the large ones, beside a Valkey that syncs each write. Each is one short run, and coarse.

| A second | spotkv | Valkey |
|---|--:|--:|
| `SET` | 17,100 | 39,900 |
| `LPUSH`; `RPOP`; `XADD`; `ZPOPMIN`, each on one key | 20,000; 14,500; 16,000; 13,300 | 39,900; 31,900; 26,600; 26,600 |
| A script on one of many keys; with 100 `HSET`s | 15,000; 4,000 | 39,900; 3,000 |
| `PUBLISH` | 13,300 | 59,800 |
| **A script on one hot key** | 5,300 | 26,600 |
| **`ZADD` of new members to one key** | Under 6,700 | 31,900 |
| A script on two tags | 4,600 | 31,900 |
| `MSET` of 100 keys on one tag | 1,200 | 4,000 |
| `MSET` across tags: 10 keys; 100 | 2,000; 330 | 23,800; 4,000 |
| `MGET` across tags: 10 keys; 100 | 5,000; 850 | 39,900; 12,000 |

Across tags, a key costs about what a command on it would, so those gaps are the price of shards. The two in bold had no such reason, and are what queues are made of.

Both need a worker, for Lua or for a look on disk, and so take turns at the key's latch. Each came back to the loop, had an entry of its own, and the next one's return waited while the loop sent and logged that entry.
A shard under load already waits for its last entry before it proposes another, but 64 waiting writes did not count as load. Now a queue at a latch does.

| Two runs each, in turn | Before | After | Valkey |
|---|--:|--:|--:|
| A script on one key, 64 connections | 6,400; 5,500 | 17,200; 16,500 | 39,000 to 50,000 |
| The same, 4 connections | 2,900; 2,800 | 2,700; 2,600 | 4,600 to 5,400 |
| `ZADD`, 64 connections | 3,900; 3,700 | 8,100; 8,400 | 38,000 to 44,000 |

What is left is two hand-offs for each write. One worker could evaluate the whole queue, each write on top of the last. That changes how conflicts are found, and was not built.

## The comparison

The aim was 80% more than 0.9's 115,000 to 142,000 with one request a connection, at 58 µs. **It is missed:** the median is 170,000 at 79 µs, and the best round 194,000 at 69. 0.9 did not run in turn with it.
Thousands a second in each round of `bench/compare --quick`, at `d16dcd3e`. That commit had [marks](marks.md), which one gateway does not use. The host stole 1.8, 0 and 0.1%.

| | One request a connection | Ordered pipelines (their depth) | All writes |
|---|---|---|---|
| spotkv, 44 shards | 146, 194, 170 | 33 (24), 131 (96), 111 (96) | 34, 55, 71 |
| spotkv, 256 shards | 88, 152, 141 | 20, 29, 26 (all 4) | 17, 45, 23 |
| etcd | 62, 74, 60 | The same | 23, 38, 34 |
| Valkey | 265, 239, 248 | 557, 462, 456 | 212, 197, 198 |

The search doubles the depth, and stops after two that are no better. On 256 shards it stopped at 4 in every round, so depths of 8 and 16 were slower than 4 or over the p99 limit. I did not keep those samples.
[Earlier runs](one-executor.md#speed) had 50,000 at a depth of 64, and 112,000 at 192, without that limit. So that figure probably shows a dip where rounds give way to trains, and not the peak.

## What stands in the way

At 196,000 a second on 12 shards, the servers use 14 of their 16 cores, so only a lower cost raises the peak. The profile is flat. These figures are rounded sums of one.

| µs an operation | Nodes | Gateway |
|---|--:|--:|
| Writing replies, in the kernel. On loopback that includes the client's receiving, and waking it | | 13 |
| Reading commands and polling, in the kernel | | 4.5 |
| Connections and parsing, mostly first touches of 2.5 KB that another core has just had | | 13 |
| The router | | 3.4 |
| Evaluating and applying | 5 | |
| The cluster's sockets, frames and encryption | 8 | 2 |
| Go's scheduler, sleeping and waking | 5 | 2 |
| All else | 12 | 2 |

To keep each connection on one core, as a thread with its own `epoll` would, is the next large step for the gateway.
