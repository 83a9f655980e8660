# One cell, with the builds in turn

## The question

Every earlier figure of a cell is from other hosts, whose stolen time differed threefold. On the same 16 boxes, minutes apart, what do release 0.9 and this release each give, beside the floor?
And do the remedies for [the churn of leaders and the stalls](where-the-time-goes.md#what-stands-in-the-way), which were found in the simulation, hold with 256 gateways, real hops and real disks?
One machine cannot say, since all its processes are slow at the same moment.

**A second question:** the median is 15 times the floor's, while the floor shows that the network has no queue. How much of that is the ticks, and what do shorter ones cost? Only real tunnels and disks can price a packet and a sync.

## The builds

`cell-short.yaml` by [the recipe](full-fleet.md#the-recipe): 125 nodes and 256 gateways at 37,500 a second, with short pipelines, and a quarter of the spot nodes gone with notice. One run each on the same 16 boxes of 8 cores, three minutes apart. Times are of writes, in ms.

| Build | Stolen | Median | p99 | Worst 10 s | The floor's median; p99 | Errors | Stall, s | Five copies again, s | Packets | CPU, µs |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Release 0.9 | 11% | 223 | 5,505 | 5,636 | 6.0; 34 | 851,906 | 77 | 14 | 8.2 | 1,185 |
| `a9230217`: rounds and takeover | 13% | 78 | 213 | 246 | 5.2; 34 | 0 | 0.8 | 27.5 | 6.1 | 1,011 |
| That with [passing over](passing-over.md), its quicker roll, and [a lighter planner](a-starved-planner.md) | 13% | 76 | 254 | 549 | 5.1; 37 | 0 | 2.2 | 17.5 | 6.7 | 1,044 |

The last row ran first, on cold boxes, and its floor's worst ten seconds were also twice as bad. Still, it shows no gain from the remedies that the simulation had liked. The quicker roll was dropped.

## The ticks

Hosts change from minute to minute, so separate runs cannot tell designs apart. Instead every process changed its design each ten seconds, by the wall clock, in one calm run of 250 s. [The patch](a-cell-in-turn.patch) does that.
Each design had four or five turns. The figures are medians over its seconds, less the first three of each turn, for all requests. A tick is given in *waits*: the time that a datagram queues in the network and then for a processor.

| First run, 15% stolen | Median, ms | p99 | p99 of each turn | Frames a second | Cores |
|---|--:|--:|---|--:|--:|
| 6 waits, as it was | 75 | 248 | 164, 209, 283, 262 | 182,000 | 36.5 |
| 3 waits | 64 | 274 | 141, 393, 430, 219 | 198,000 | 38.8 |
| **1.5 waits** | **45** | **144** | 135, 143, 158, 156 | 218,000 | 40.3 |
| 6 waits, but the end of a sync wakes the node at once | 56 | 176 | 324, 180, 137, 176, 158 | 201,000 | 37.4 |
| 3 waits, and that | 49 | 191 | 217, 195, 193, 160 | 230,000 | 40.2 |
| 6 waits, and no carried polls | 63 | 293 | 174, 487, 248, 401 | 275,000 | 37.9 |

| Second run, other boxes, 8% stolen | Median, ms | p99 | p99 of each turn | Frames a second | Cores |
|---|--:|--:|---|--:|--:|
| 6 waits | 47 | 120 | 227, 130, 80, 96 | 183,000 | 34.9 |
| **1.5 waits** | **37** | **93** | 123, 96, 90, 70, 91 | 210,000 | 38.8 |
| 1.5 waits, and waking for a sync | 39 | 100 | 606, 104, 74, 81 | 219,000 | 40.0 |
| 0.75 waits | 36 | 94 | 524, 95, 78, 85 | 220,000 | 39.6 |
| 0.75 waits, and waking for a sync | 37 | 107 | 137, 105, 98, 94 | 227,000 | 40.3 |
| Always 1 ms, and waking for a sync | 37 | 92 | 225, 106, 60, 91 | 229,000 | 40.8 |

**Chosen: 1.5 waits.** It takes 20 to 40% off both the median and the p99, for 15 to 20% more frames and 10% more CPU. Nothing shorter gains more, and waking for a sync adds nothing to it, so that second mechanism was left out.
Ticks begin at the same wait as before, so quiet hosts pay nothing. A jam now takes about nine seconds to bring the longest tick, where it took three.
Both runs had bursts under several designs, with stalls of 2.8 s and up to 0.07% refused. The first had 7 errors, and no floor, through a slip in its script. Neither had a wrong answer.

## What I guessed wrong

- **That six waits were about what an unlucky request meets anyway.** That is true of one hop. A pipeline makes a dozen, and its luck evens out, while the ticks add up.
- **That carried polls were the largest gap,** since they take four hops for two. Without them there were half as many frames again, and the tail was worse.
- **That the ticks were most of the median.** With ticks of 1 ms it is still 37 ms, against the floor's 5.

## What stands in the way

The floor's round trip is 4.5 ms here, so a hop is a little over 2. A write and a carried read each take four hops, where the floor takes two, and a pipeline takes about three such rounds. With its syncs and ticks that makes the 37 ms.
So the median can only fall further by fewer rounds, for which [we found no way that keeps order](marks.md), or by fewer hops, which cost packets.
