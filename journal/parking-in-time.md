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

## What it leaves

A link that leadership transfers keep full for seconds makes some shards park much earlier than they had to. A machine that slows down only in the last seconds is not foreseen. No schedule helps if the work is about as long as the notice:
with 600 shards at 100 KB/s, 160 to all 600 did not park, on four seeds. In the run that was looked at, the survivor lost every leadership and transfers to it kept failing. Its copies remain, for `recover`.
