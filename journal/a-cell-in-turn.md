# One cell, with the builds in turn

## The question

Every earlier figure of a cell is from other hosts, whose stolen time differed threefold. On the same 16 boxes, minutes apart, what do release 0.9 and this release each give, beside the floor?
And do the remedies for [the churn of leaders and the stalls](where-the-time-goes.md#what-stands-in-the-way), which were found in the simulation, hold with 256 gateways, real hops and real disks?
One machine cannot say, since all its processes are slow at the same moment.

**A second question:** the median is 15 times the floor's, while the floor shows that the network has no queue. How much of that is the ticks, and what do shorter ones cost? Only real tunnels and disks can price a packet and a sync.

**A third question:** on one busy box the short ticks had a worse tail. Can the wait for a processor keep its weight of six, with the network's at 1.5, and the cell keep its gain?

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
Each design had four to seven turns. The figures are medians over its seconds, less the first three of each turn, for all requests. A tick is given in *waits*: the time that a datagram queues in the network and then for a processor.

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

So 1.5 waits take 20 to 40% off both the median and the p99, for 15 to 20% more frames and 10% more CPU. Nothing shorter gains more, and waking for a sync adds nothing to it, so that second mechanism was left out.

**But that was worse where processors are what is short.** These ran on one machine, with the builds in turn, and each run on eight cores of its own. The host stole up to 9%.

| Writes' worst 10 s p99, ms | 6 waits | 1.5 waits |
|---|---|---|
| `counted/cell-storm.yaml`, nine seeds: median (range) | 520 (128–623), one run with errors | 696 (49–942), one run with errors |
| `uneven-busy`, three seeds | 459, 532, 162 | 385, **1,442 with errors**, 125 |

A tick saves a starved process much, and the network little. So the two waits got weights of their own.

| Third run, other boxes, 15% stolen: the network's weight; the processor's | Median, ms | p99 | p99 of each turn | Frames a second | Cores |
|---|--:|--:|---|--:|--:|
| 6; 6, as it was | 64 | 182 | 217, 158, 168, 188, 143, 188 | 184,000 | 37.0 |
| 1.5; 1.5 | 44 | 142 | 150, 125, 145, 143, 101, 143 | 219,000 | 41.6 |
| **1.5; 6** | **44** | **128** | 178, 168, 129, 115, 111, 103 | 214,000 | 40.2 |
| 0; 6 | 45 | 145 | 238, 150, 119, 160, 139, 190, 81 | 229,000 | 42.2 |

**Chosen: 1.5 and 6.** It keeps the cell's gain of three tenths, for 9% more CPU. On one box, whose network has next to no queue, it is the old rule, and ticks begin at the same wait as before.

All three runs had bursts, with stalls of about 3 s and up to 0.07% refused, and they had 7, 0 and 11 errors. In the third, all of those came in the first second of traffic. None had a wrong answer. The first has no floor, through a slip in its script.

## What I guessed wrong

- **That six waits were about what an unlucky request meets anyway.** That is true of one hop. A pipeline makes a dozen, and its luck evens out, while the ticks add up.
- **That one weight would do for both waits.** I landed that before I had timed it on a starved box.
- **That carried polls were the largest gap,** since they take four hops for two. Without them there were half as many frames again, and the tail was worse.
- **That the ticks were most of the median.** With ticks of 1 ms it is still 37 ms, against the floor's 5.

## What stands in the way

The floor's round trip is 4.5 ms here, so a hop is a little over 2. A write and a carried read each take four hops, where the floor takes two, and a pipeline takes about three such rounds. With its syncs and ticks that makes the 37 ms.
So the median can only fall further by fewer rounds, for which [we found no way that keeps order](marks.md), or by fewer hops, which cost packets.
