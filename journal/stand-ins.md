# Standbys without the planner, and leaders that even out

All tests here are model-made.

## Standbys

When a zone vanished without notice, and a pool of another zone five seconds later, 22 shards lost their majority, though each had a standby.
Only the planner ordered promotions. It began 1.5 s after a verdict and spread them over 3.5 to 6 s. If it had gone with the zone, its successor waited 5 s more.

| Option | Verdict |
|---|---|
| A quicker planner | It still has to be alive, and to hear every shard's new leader first |
| Each leader at once, at its verdict | Most pauses of a host are under a second, and each would change the members of 500 shards |
| **Each leader after a second, in a few batches for its whole node** | Chosen. The silent voter becomes the standby, so a wrong guess moves no byte and drops no copy |

It is the same joint step that the planner orders, so no rule of safety changes. Shards that are down to three voters go first, and are never slowed.
The planner keeps what needs a choice or its wider view: a machine that announced a restart, a hung disk, a shard with a move under way, and a swap that gives a zone the majority.

| Test | Result |
|---|---|
| Simulated: the planner's zone vanishes, and no order arrives. Three seeds, with eight batches | Every standby votes after 1.36 to 1.48 s |
| That zone and pool on 21 real processes, once, on an overloaded box | No shard lost its majority, no error, and a stall of 274 ms |
| The simulated storm `loss`, with the network three fifths busy, seeds 1 and 2. Writes' p99 | **95 and 100 ms, from 48 and 28** |

So a cell that is short of network pays for the speed. That row had eight batches, at least 25 median round trips apart. There are now ten, 50 apart. With that and the changes since, it is 81 and 68 ms.
Such a cell then takes longer than 2 s for the shards that still have four voters.

## Leaders

A cell moved five leaders a second, so 10,000 shards needed 16 minutes after a rolling restart. Repairs used up the same credit.
Each machine now hands leads over at a rate that would rid it of them all in 20 s, beside any repairs.

Six real nodes were restarted in turn under load, once with each size, on an overloaded box:

| Shards | The team's three machines led |
|---|---|
| 4,000 | 2,211, 1,479 and 310 after the last restart. After 24 s they were within 16% of even |
| 10,000 | 1,731, 2,945 and 5,146 after 36 s, when the run ended. Two had called themselves slow, so the planner distrusted them. Leads then moved at 240 a second |

**A wrong guess: that the thresholds alone would bound the moves.** On a real cell of 125 nodes, a few busy shards called for 50 to 150 a second, and each goes to 256 gateways.
So only a lopsided count, an unfit leader or one outside its team gets the quick pace. Moves for load are five a second again, and wait 15 s after any election, so that they undo no takeover.

That cell still had 10 to 170 orders a second afterwards, and a steady 45,000 routes. Machines that called themselves slow gave their leads away in bursts, and we take the orders for handing those back. It was not traced.

Evening out still needs a planner. To do without, each shard would need a fixed home for its lead, and would undo every takeover.

## Seen on the way

The planner's model has limits that hold by luck. `TestAScatteredCellGainsTeamsAndAnchors` misses its limit on 4 of 12 other seeds before this change, and on 8 of 24 after.
`TestStorms` left one pool uneven in 2 of 300 runs before, and in 1 of 300 with the first form of this change.
