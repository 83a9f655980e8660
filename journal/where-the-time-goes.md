# Where the time goes

## The question

On separate machines, how far is the main job from what those machines allow, and is the gap computing, sending, the disk, a tail of slow machines, or waiting?
One box cannot say. Its processes share one kernel, one disk and one host, so they are all fast or slow together, and a hop costs microseconds.

One cell on 16 boxes is the smallest fleet with real hops, separate disks and uneven hosts, so it comes first. The full fleet adds the worst of 256 hosts, and sixteen cells for each gateway.

**For the full fleet:** the cell had no error and no stall over 2 s at `9c9d7f31`. Does that hold with the worst of 256 hosts, and how much of the gap to the floor is then the hosts'?

## The method

`scenarios/full-short.yaml` on 256 virtual boxes of 8 cores, once, at `05a2a5d3`: 2,060 nodes, 256 gateways, 200,000 shards and 600,000 operations a second, for 75 s. At 30 s a pool of 500 gets a notice of 30 s.
Nodes, shards and rate are full size. The data is 0.3% of it, and the links a tenth. Up to four requests go in a round trip, in order, and 5% of the writes are in transactions across tags.
The [recipe](full-fleet.md#the-recipe) is as before, with `--timesheets`, and `spotkv sim time` made the tables. It took 319 core-hours. Each figure is from one run, on shared hosts whose network is a tunnel that takes over one of each box's cores.

**The limit of a request** was measured, on the same boxes at the same time, by `bench/quorum`: one datagram to each of five boxes, a sync for a write, and done at the third answer. It has no leader, gateway or order.
It shares the tunnels with our packets, so a store that sent fewer would have a lower limit. **The limit of the wave** is the lost bytes over the survivors' links.

## The table

**It is 5 times the limit in the tail and 11 to 12 times in the median, and the machines mostly wait.** No answer was wrong, and no write that was read back was lost. 336 of 2.1 million keys were not read back, since boxes stopped while others still read.

| | Measured | The limit | Ratio |
|---|--:|--:|--:|
| A typical read; write, ms | 178; 219 | 15.6; 17.7 | 11; 12 |
| The slowest 1% of reads; of writes, ms | 999; 1,040 | 147; 150 | 7 |
| The same in the worst 10 s | 1,212; 1,262 | 242; 266 | 5 |
| Served a second | 574,000 | 600,000 | |
| Refused for overload; errors; longest stall | 4.5%; 16,209; 9.9 s | None | |
| Until all shards are healthy | Not within 45 s: 3,624 were not | 1.0 s | Over 45 |

| Phase, in seconds from the notice | Machines | Half | 90% | Last |
|---|--:|--:|--:|--:|
| Doomed nodes give up the lead | 364 | 6.8 | 12.4 | 24.4 |
| Doomed nodes give up all replicas | 488 | 26.8 | Never | Never: 210 still had some when they went |
| Survivors install copies | 1,239 | 39.6 | 44.4 | 47.6, which is only the run's end. 18% of the standbys were back |

| % of a process's time | Computing | In the queue for a processor | A log write is under way | Its link is needed | A copy waits for a link |
|---|--:|--:|--:|--:|--:|
| The calm: spot nodes | 18 | 21 | 69 | 9 | 4 |
| On-demand nodes | 60 | 50 | 60 | 3 | 0 |
| Gateways | 46 | 57 | | | |
| Until 90% gave up the lead: doomed nodes | 12 | 15 | 54 | 5 | 1 |
| Until they went: doomed nodes | 8 | 15 | 32 | 3 | 1 |
| Until 90% had their copies: survivors | 23 | 27 | 85 | 11 | 17 |

These overlap. The boxes were 35% idle, and 20% of their time was stolen. A log write measured 6.3 ms, but that includes the wait for the node's next tick: in a cell that did not tick it was 1.5 ms, and the limit's sync adds 2.

| Requests, by the stolen time of their gateway's box | Boxes | Stolen | Median, ms | p99, ms | Share of the slowest 1% |
|---|--:|--:|--:|--:|--:|
| The quieter half | 128 | 9% | 170 | 745 | 23% |
| The next 40% | 102 | 27% | 209 | 1,065 | 47% |
| The most starved tenth | 26 | 50% | 283 | 1,507 | 30% |

**Why the last were last.** To give up the lead, the last tenth had twice the work: 150 leaders against 74, on hosts that were hardly worse. A doomed node spreads its transfers over half of its notice on purpose, so the first 12 s are by design.
The last to install copies had 4.0 MB against 2.7, and 24% stolen against 19%. For requests, starved hosts make the tail three times as likely, but **even the quiet half is at 11 times the limit in the median.** So the gap is not a tail of slow machines.

**Against release 0.9's run of the same fleet** this is worse: that had a worst p99 of 590 ms, 4,789 errors and 0.55% refused, at 19% stolen. But it sent one request a round trip, and a pipeline here takes about three. With pipelines, the code before these changes failed a third of all requests in one cell.

## One cell, change by change

`cell-short.yaml` on 16 such boxes. Each row is one run on other hosts, so compare each with its own limit. Times are of writes, in ms.

| Build | Stolen | Median | p99 | Worst 10 s | The limit's median; p99 | Errors | Refused | Stall, s | Packets |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `95efec37`, before, one request a round trip | 14% | 28 | 307 | 1,098 | 4.6; 80 | 0 | 0.08% | 2.6 | 6.1 |
| The same with pipelines | 13% | 393 | 5,702 | 5,898 | 6.2; 42 | **982,161** | 0 | 77 | 8.8 |
| `a03dfb9d`: [rounds](rounds.md), and one executor | 17% | 108 | 967 | 2,359 | 8.0; 61 | 1,149 | 0.2% | 11 | 6.8 |
| `ff407ed0`: [takeover](takeover.md), and quicker second tries | 14% | 79 | 307 | 836 | 5.4; 60 | 0 | 0.02% | 2.1 | 6.7 |
| `e5c89455`: ticks only by the process's own wait | 17% | 51 | 786 | 1,540 | 7.4; **209** | 385 | 2.8% | 4.3 | 10.0 |
| `9c9d7f31`: ticks also by the network's queues | 6% | 67 | 221 | 336 | 5.1; 26 | 0 | 0.002% | 1.9 | 6.6 |
| `05a2a5d3`: no verdict deposes a leader | 17% | 103 | 434 | 811 | 7.5; 74 | 0 | 0.03% | 2.3 | 7.3 |

The first three rows kept their data on a loop device, and the others on the box's own disk.

## What I guessed wrong

- **That ticks were only a loss.** Without them the median fell by a third, but half as many packets again filled the tunnels, and even the limit's p99 tripled. Packets are the scarce thing on these boxes, and that shows as delay in the network, not in the process.
- **That smaller boxes would relieve the tunnels.** On 32 boxes of 4 cores they were 19% idle, and p99 was 901 ms, or 762 with ticks forced on. On 64 of 2 cores they were 12% idle, and 18% of requests were refused. Each tunnel has a cost of its own.
- **That the disk was slow,** from the time of a log write. See above.

## What stands in the way

Later entries follow these up: [the rounds](marks.md), [the ticks and hops](a-cell-in-turn.md), [the gateway](cost-at-the-peak.md), [the churn](passing-over.md) and [the healing](a-starved-planner.md).
The machines mostly wait, so what must change is how they coordinate. In order of size:

1. **A pipeline is about three rounds in series.** One request a round trip had a median of 28 ms where pipelines had 79. Only a fifth of polls are repeats, so it is the order itself.
2. **A read is four hops while nodes tick,** since its poll is carried through three voters to save packets. The limit has two.
3. **A gateway of the full fleet is short of processors:** 46% computing, and 57% in the queue, for 2,300 operations a second. The cell's have a sixteenth of that load each. Its router has not been profiled there.
4. **Verdicts still churn:** 60,827 false ones, and 600,000 routes a second in the calm. In a cell, about 150 elections a second were 38 takeovers and 114 transfers.
5. **Healing is far from its limit,** and no resource was used up: links were needed for 11% of the time. Standbys are rebuilt slowly on purpose, but why 3,624 shards stayed unhealthy was not traced. The status was late or wrong for 53 s, and one cell's planner did not answer at the end, so starved planners are the first suspect.

## On one machine

`bench/mainjob`, seeds 1 to 3, the first version and the new code in turn. Each cell has the writes' worst p99 in ms, and in brackets the share of the machine's time that its own host stole.

| Row | The first version | The new code |
|---|---|---|
| `quiet-calm`, `a9230217` | 27 (2.4%), 15 (9.8%), 3.6 (0.1%) | 7.4 (0%), 7.6 (0.1%), 7.0 (0%) |
| `quiet-calm`, `0688ea25`, on a starved host | 414 (26%), 78 (38%), 50 (39%) | 41 (24%), 65 (34%), 38 (20%) |
| `quiet-notice` | 29 (2.6%), 54 (14%), 24 (0%) | 8.7 (0.1%), 17 (1.4%), 8.7 (0.1%) |
| `quiet-silent` | 33 (2.5%), 74 (34%), 15 (0.1%) | 23 (9.5%), 15 (3.1%), 8.4 (0%) |
| `uneven-calm`, `805b38cc` | 209 (20%), 164 (7.8%), 180 (4.2%) | 114 (12%), 99 (8.7%), 108 (5.1%) |
| `uneven-notice`, beside it | 590, 410, 223 | 121, 89, 104 |
| `uneven-silent` | Not safe, 238, 492 | 126, 80, 53 |
| `uneven-busy` | Not safe, 934, 336 | 397, 260, 266 |

The medians flatter the new code, since the first version met more stolen time. On a truly quiet host it is still twice as quick in the calm: it keeps no order, so its pipelines are one round.
Every uneven run of the new code had over 3% stolen on top of its weather, which by the yardstick's own rule should be discarded. [Earlier runs](second-tries.md) on a quieter host had 48 to 121 ms.
Why two runs of the first version were not safe is unknown, since their output was not kept.

## After the shorter ticks

The full fleet has not run again. [One cell](a-cell-in-turn.md) now has a median of 44 ms and a p99 of 128 in a typical second, against the floor's 5 and 37. That is nine and three and a half times the limit.
Before the ticks changed, its spot nodes were computing for 18% of the time and in the run queue for 17%, and its boxes were 41% idle. So it still mostly waits, and the entry says for what.

`bench/mainjob` played `quiet-notice` again at `0b400b38`, in turn with the first version. These are the writes' worst p99 in ms, and in brackets the seconds for which the machine's 32 processors waited for their host.

| | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| The first version | 48 (271) | 32 (207) | 34 (61) |
| Now | **233** (212) | 14.3 (24) | 12.7 (19) |

The first version met more stolen time in two rounds. In the one where both met much, the new code was five times worse, which was not traced.

These two comparisons, of `4986fd68`, had quiet hosts. They give the writes' worst p99 in ms for seeds 1 to 3, with the builds in turn and no error.

| Row | Against | It | Now |
|---|---|---|---|
| `quiet-notice` | Release 0.9 | 10.9, 9.6, 9.6 | 8.2, 7.4, 7.8 |
| `uneven-calm` | `a9230217` | 54, 76, 98 | 56, 48, 44 |
| `uneven-notice` | `a9230217` | 86, 66, 81 | 61, 43, 47 |
| `uneven-silent` | `a9230217` | 96, 96, 95 | 98, 158, 57 |
| `uneven-busy` | `a9230217` | 252, 184, 221 | 369, 266, 141 |

So the calm and the notice have gained about two fifths, most likely by [passing over](passing-over.md), though its own runs showed no gain in the tail. **The silent losses have gained nothing, and two of the three busy runs are worse.** In the third round the older build met 1% of stolen time, and the newer none.
