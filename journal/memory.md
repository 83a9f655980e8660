# Keeping a node within its memory

## A collector without a break

One cell on 16 boxes was well for 30 s of a wave. Then its p99 went from 10 ms to 60 and more, and its processors stayed 80% busy even
after every shard had healed. We guessed at compactions, and then at a loop of false alarms. The same scenario on one box showed
neither. A profile from a box had 41% of all its time in Go's collector, and a heap profile had Pebble's cache in the heap.

Pebble allocates its cache with C's allocator only if it is built with cgo. Our tests were, and the static binary, which the package ships, is
not. The soft limit of five eighths left the cache's quarter out, so live data reached the limit as the cache filled.

| Option | Verdict |
|---|---|
| Build the package with cgo | Needs a C toolchain for each architecture, and leaves `CGO_ENABLED=0` a trap |
| No limit, only a ratio to the live data | A node with a full cache would take three times its setting |
| **Count the cache's share in the limit where it is in the heap** | Mends this case |
| **Keep the limit above the live data, checked after each collection** | Mends the kind: a node that is short of memory takes more, and does not spend half its CPU to gain nothing |

With both, and [a floor under copies](yielding.md#giving-way-for-too-long), that cell's worst 10 s p99 went from 105 ms at 4,000 operations a second to 20 ms at 6,000.

## Overload with large values

A model-made audit kept 128 MiB of writes of 64 KiB in flight against nodes of 256 MiB. One reached 638 MiB. Every queue was bounded,
but by constants that together were more than such a node has.

| Step | Largest node, MiB |
|---|--:|
| Before | 638 |
| A node's unsaved writes are bounded by its checkpoint's size. They had been counted by the size of their replies | 504 |
| The heap's limit gives way, to a quarter above the live data | 555 and 578 |
| Three checkpoints of backlog instead of four; followers keep no stored log when over budget; an eighth above the live data | 422 |

The price is that overload is refused sooner. Small writes of other clients share the lanes of the large ones, and in that test some
wait the whole 4 s and fail, where their p99 had been 1.3 s.

## One budget

That was not the end. Three workloads within the limits took nodes of 256 MiB to 2.6 to 3.3 times that. There were 12 limits in a node and 5 in a
gateway, five of them constants. We gave each a share of one budget, and expected that to be most of the cure. It was not: with only the log and
the waiting requests under it, the three took 530, 645 and 889 MiB. Most of the memory was in places that no limit covered.

| Found | Size | Remedy |
|---|---|---|
| Cached rows that were overwritten by larger ones | The first workload | Evict on refresh too. Rows now go by the CLOCK rule, and a checkpoint refreshes 1,024 in a step, hidden under its frozen rows |
| The last reply of each quiet shard, on five replicas | The second | The gateway releases it with an empty write, and the leader by time. Time alone would have held `GETDEL` to a few MB a second for each node |
| Pebble's blocks of 4 MiB, in C's allocator | About 220 MiB, by subtraction from 475 | Gone with Pebble |
| The log's writer: all that the disk was behind by, encoded, and again aligned | 96 MB in a heap profile | Queue records by reference, and encode 2 MiB at a time |
| The program's own pages, which Go's limit leaves out | About 30 MiB; a gateway reached 339 | Take them off the limit |

| Ways to refuse | Verdict |
|---|---|
| One counter of all memory in use | Caches, garbage and a follower's log would refuse a leader's reads, and every allocation would need a hook |
| A guaranteed part for each size | Entries batch small writes into large ones, so the log cannot tell what it holds for which |
| **Named reservations, of which large items may start to fill only half** | Needs only a queue's total. A flood of small requests can starve large ones, which we accept |

A gateway cannot know a reply's size beforehand. Reserving the largest, 20 MiB, would allow three calls at a time. So it judges a reply on arrival:
a read's is dropped and asked for again in its turn, or refused. A write is sent so that a large reply has no effect while memory is short.

Floods of large reads stayed the hardest. A gateway reached 347 MiB with about 124 live, because it copied each reply twice and made garbage faster than it was
freed; it now copies none, and aims an eighth lower. A node reaches 264 to 323. Sending reads of over 1 MiB to the lane with one worker gave 264 to 309 in
four runs, which is within that noise, and it reads each value twice, so we left it out.

## Large reads, and small requests beside them

That trial had deferred a read after its value was loaded, so sixteen workers still held one each. A table's index knows a block's size
beforehand, so a light job now gives up before loading, and a reply is not copied outside the large lane either. Peaks of the largest node in MiB,
with the builds alternating on an overloaded machine:

| Load | Before | After |
|---|--:|--:|
| 200 readers of 4 MiB | 263 to 351 | 261 to 273 |
| 600 clients that never read | 287 to 333 | 265 to 271 |

Counting bytes as workers load them was the other way. A worker would then wait for memory, and small reads for a worker. The price of ours is that one
worker serves all large reads of a node, and that a scan which begins beside a large row goes there too.

Small requests queued behind large ones in three places: the gateway's lanes, the workers' queue and the disk's throttle. Each now keeps two queues.
Beside floods of 2,000-field `HSET`, in two runs side by side, the p99 of small requests went from 2.1 and 2.7 s to 1.6 and 1.4 s. Where we looked, the longest waits that
were left came in the flood's first second, when the gateway was also slow to answer `PING`. We did not find their cause.
