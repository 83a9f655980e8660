# One scheduler, and a pace from the deadline

The pace from the deadline stands. [Strict order](strict-order.md) removed the estimates of disk and processors, and the fixed rate for work without a deadline [now adapts](spare-rate.md).

## The problem

On separate machines a wave took p99 from 7 ms to 26, and the minute after it was as bad. A plain file copy of the same bytes at 28 MB/s left
it at 7, and at 56 MB/s made it 13. So rate matters, and the first release finished in a quarter of its notice wherever it could.

Nine mechanisms paced copies. A chunk passed four gates, two of them with feedback loops that took each other for noise. Their floors once gave
a routine copy 128 times the rate of a shard with two safe copies. The simulation saw none of it, and no metric said which gate held.

## The design

Feedback is a poor way to be invisible: it must let a queue form to see it. So the two jobs were split. **Invisibility comes from
asking for little:** the lowest steady rate that meets the deadline, or a small fixed part of the machine where there is none. **Feedback only guards
against saturation,** with one estimator for paths, the disk and the processors. [Snapshots](release-0.7/snapshots.md) has the rules.

These choices were reasoned, and only the chosen side was built.

| Question | Chosen | Not chosen |
|---|---|---|
| Who knows the pace? | The planner, which has the whole backlog. It tells the destinations | Each node, from its own replicas, as before. That is its share of the survivors, not of the destinations: an empty machine computes zero. A due time in each order would be lost with every change of leader |
| Rates or chunks? | Jobs ask for chunks, so what one cannot use goes to the next at once | A rate for each job needs a second loop to find the unused part |
| Several resources at once? | One after another, links last | All together lets two lesser jobs starve a greater by taking turns. Reserving them idles the link behind a thin path |
| A move's fixed cost? | The planner paces orders, which is where that cost begins | Charging it as 2 MiB in the node's bucket: on a slow link the charge and the data then take turns, and the link idles |
| Starvation? | Each job's own deadline, which a chunk may not miss | A floor on each estimate, which is what inverted priorities before. One range remains: no disk or processor is taken for slower than 16 MiB/s |

## Other ways of yielding

Go has no priorities, so bulk goroutines were locked to threads at nice 19 and the idle I/O class (`b40037d`, removed). The five variants ran side
by side, twice: 12 nodes of 200 MB on 1 Gbit/s links, 2,000 operations a second, three nodes reclaimed with 10 s of notice. **The host was grossly
overloaded** (a load of 140 to 150 on 32 cores; calm p99 about 90 ms), so this shows only how each fails on busy cores. Latencies are medians of the first six seconds.

| Way | Reads' p99, ms | Longest stall, ms | Shard-seconds without writes | Five copies, s |
|---|---|---|---|---|
| **The pace, and steering by delay** | 241, 110 | 840, 380 | 0, 0 | 22, 10.5 |
| Without the signals of disk and processors | 259, 156 | 889, 868 | 0, 1.5 | 41.5, 24 |
| All processors while snapshots move | 203, 102 | 945, 394 | 0, 0 | 14.5, 7.5 |
| Lowest OS priority | 590, 248 | 4,034, 926 | 29, 21 | 22, 20 |
| Lowest OS priority and all processors | 444, 187 | 3,670, 624 | 26, 6 | 22.5, 13.5 |

A low priority made things worse exactly when it should have helped. The likely cause is inversion: a thread that the kernel passes over still holds
one of Go's processors or a lock, and a collection waits for it. A process of its own would avoid that, but must share the store's files and catalog; it was not built.

All processors did a little better here, probably since more threads get more of an overloaded host. They about double the CPU of a request on a quiet one
([waking threads](waking-threads.md)), and a node widens by itself at 80% of one, so that was not kept. No run on quiet machines compared them.

## What went wrong on the way

| Seen | Cause | Change |
|---|---|---|
| On four cores that were 87% busy when calm, 75 of 960 shards were repaired in the notice | I had trusted the best round trip of a round to ignore busy processors. When they are always busy it does not, and every path collapsed to the jobs' own deadlines | Twice the loop's lateness was left out of the delay: 275 shards. Then four times, also added to the window, and probing again after a calm spell: all 960 in about 29 s, though that run was only 73% busy |
| With that probing, the property test found urgent repairs 15% slower than others on a thin path | They bear a longer queue, and kept backing off while it drained | An estimate does not fall while the delay is falling |
| Three small scenarios ended with three voters in a zone | Levelling kept the few destinations busy, a thinning pool stood idle for a minute, and a quarter of a slow link was too little. The one that was tried on the old pacing failed there too | Mending outranks levelling at each destination (60 replicas moved to mend 32, against 221), may use a thinning pool, and spare work has half of a link |
| With replicas that take a link 7 s or more, five copies took two or three times the links' bound | Counts of three, at the source and at the destination, put several in line on one link while others were idle | A source also refuses by time, and a destination's least window is two. In the planner's model, 21 s became 15 to 19 |

## What is left

A move's CPU is mostly wake-ups, and pacing adds to them. In a profile of paced 40 MB moves, 18% was Go's monitor thread and 16% the kernel
zeroing pages for buffered writes. Direct writes have since [removed the second](sparing-survivors.md). Larger chunks would cut the first, but a request waits behind a
chunk, and the file copy that left p99 alone used 128 KiB. They went from that to 256 KiB, unmeasured. Small moves cost their five log entries, which only moving a copyset's shards together would share.
