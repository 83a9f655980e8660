# Parking in time

## Problem

Every shard parked in the last 3 s before its deadline. With five of six pools gone at once, 1,200 shards, links of 5 Mbit/s and all processes on one core, 188 to 850 shards did not finish, and lost their majority.
A trace of the leaders showed why. The two surviving nodes led nearly all of them, and together finished about 150 a second. All began at once, so the suspicion timeout rose to 3 s, and most were half done at the deadline.

Starting early is not free. A parked shard refuses writes, and a copy might still have come in time. So the aim is the latest start that finishes.

## Options

The simulated runs are 5 machines of which 4 go in 30 s, on links whose rate the nodes are not told. They give the shards that had not parked by the deadline.

| Option | Real run, 1,200 shards | 300 shards, 100 KB/s | 1,000 shards, 300 KB/s |
|---|---|---|---|
| The last 3 s | 188 and 850 lost (two runs) | Not run. At 400 shards and 200 KB/s, all | Not run. At 800 KB/s, 552 |
| 12 s ahead | None in an earlier review. Every wave would then refuse writes for 9 s more | Not run | Not run |
| A line, at 16 shards for each suspicion timeout | None, but most parked 17 to 23 s early | Not run | Not run |
| At 32, or by the stated link if that is slower | Not run | 277 | 662 |
| A pace measured by rehearsal, with no limit on how many run | Not run | 189 | 585 |
| The same, 64 at once | Not run | 117 | None |
| 32 at once, and 8 commits for each parking instead of 4 | None | 57 | None, 59% of them over 18 s early |
| The same, by the better of the last two rehearsals | None, twice | None, but on another seed 25 parked over 20 s early | None, 50% of them over 18 s early |
| **The same, without leaders that will hand over first** | None in five runs. Two more, while the box's load was 400 to 600, showed 4 and 1 unavailable, and were not traced | None on four seeds, and none parked before 16 s | None on four seeds. On one, 28% parked over 16 s early |

Four guesses were wrong.

- **That the suspicion timeout says how fast a node can park.** It is a delay and not a rate. Before the burst it knows nothing, and during it the timeout rose tenfold while the rate stayed the same.
- **That a schedule is enough.** A node that fell behind released everything. Entries then waited longer than the timeouts, and for seconds on end nothing finished.
- **That one slow rehearsal should be believed.** It is usually queued behind leadership transfers, or behind the parkings that it has itself set off.
- **That 8 commits were twice the work.** Where the link is the limit they are just the work, since a commit waits for only half of the copies. The slack is the last 2.5 s, and the rehearsals that queue behind real parkings.

## Chosen

A node lines up the shards that a deadline will leave with three voters or fewer, and schedules them backwards from it (`replica/parkingline.go`). Those with the fewest copies that stay go first, since they are the least likely to be rescued.
Every 2 s, 32 of them commit a configuration that changes nothing. That takes the same links, disks and processors as parking, stops no write, and is read by `ce999f9`. Nodes rehearse at the same moments of agreed time, so that they meet each other's load.

A line of 32 or fewer never rehearses, and parks 3 s ahead as before, or earlier if round trips are long.

## On a starved core

`many_shards_park.py` puts 8,000 shards and five nodes on one core. It passed four runs of four, and then failed two of three while the box's load was about 150. Two costs grew with the number of shards.
The line was planned ten times a second, which now takes a fixed share of the time. And a doomed node reviewed every leader that waited to hand over ten times a second, about two thirds of its profile. Those now sleep.
With both changes it passed three of three, at a load of 50 to 110, so the gain of each alone is not known. With four busy loops on the same core, before those changes, only about 250 shards parked: the cell could hardly hold its leaders even before the notice.

## A pace that falls

On a loaded box the check still failed four runs in nine. A trace of each node's line every 2 s, with profiles, showed that starting earlier would have mended little.

**The roofline.** Handing over and parking 8,000 shards takes the survivor about 4 s of processor, and the four others about 6 s together. They took 26 to 28 s of the 30.

| Cause | How it showed | Fix | Gain by itself |
|---|---|---|---|
| Every parked leader, and in the last 7 s every leader, was reviewed ten times a second | The rehearsed pace went from 3 to 42 ms as the parked ones grew | One watch of the deadlines wakes them (`lastCall`). Orders for spare copies wait for upkeep | The survivor's processor time: 13.0 and 12.7 s, then 7.6 and 5.1 s |
| 32 parkings and 16 handovers at once, however late | With a busy loop on the core, a sync took 100 to 200 ms, and 3,300 shards were due while 100 a second parked. Handovers also waited for the next lazy tick, which capped them at 160 a second | The number widens while the node is late, unless each already takes seconds (`window.go`) | With a busy loop from 4 to 18 s into the notice: 0 of 3 runs held at first, 2 of 3 with the first fix, 4 of 4 with both |
| The line paused whenever it was on time | It stood idle for 4 s with a quarter left, and then met a burst | Once begun, it keeps half of each turn's time in hand | With the next but one, 4 seeds of 12 to none |
| Reports to a planner on the survivor | They were over half of all bytes, at 400 for a shard | Several together are compressed, to about a twentieth | 400 shards at 100 KB/s: 5 seeds of 12 lost 1,311 majorities, then 4 lost 182 |
| The planner dropped doomed learners that seemed behind | 400 changes at once. That the planner ordered them is inferred from the messages | It leaves them, unless a copy needs the place | Not measured alone |
| Elections on disks slower than their timeout | With syncs of up to 300 ms, shards went through 60 terms | A voter waits twice as long as its own vote took to sync | 1,500 shards: 6 seeds of 12 lost 2 to 9 majorities, then none |

The sweep also looked at every replica for each step, every 5 ms: a tenth of the survivor's time with only 200 shards that held keys. Its steps are now spaced by the number of replicas.

Releasing everything in the last 3 s was kept. It saves shards on slow disks, since all share a few syncs. On a core with no time left it put 3,742 half way, and finished none.

## What it leaves

A link that leadership transfers keep full for seconds makes some shards park much earlier than they had to. A machine that slows down only in the last seconds is not foreseen. No schedule helps if the work is about as long as the notice:
with 600 shards at 100 KB/s and packed reports, 90 to 252 did not park on 11 seeds of 12. The survivor's copies remain, for `recover`.
