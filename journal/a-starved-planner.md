# Why the full fleet healed late

## The problem

In [the full fleet's wave](where-the-time-goes.md), 3,624 of 200,000 shards were unhealthy 45 s after the notice, and the status was late or wrong for 53 s.
No link was busy. We suspected starved planners, and traced it from that run's logs, samples and timesheets.

## What the run showed

| Observation | Cause |
|---|---|
| Planners' nodes computed 0.7 to 1.6 cores, and the other on-demand nodes 0.35 to 0.6. One planner's node spent 55 of 78 s in steps of over 100 ms | Planning. In a simulated cell on uneven hosts it took 22% of a core in the calm, and two thirds of that was a search for a better machine for each copy, which nearly always found none |
| Only 193 of 2,060 nodes ever became ready, so the rest asked for a status every 8 s, most of them of the first unhealthy cell | Each step that had an asker made a pass of 6.5 ms over the shards, and sent each asker every machine's row |
| One cell changed its planner six times during the traffic, and in that time the fleet's status often got no answer | A planner that had stepped back ran steadily without the planning, and took it back 20 s later |
| The degraded shards fell to 17,000 by 22 s after the notice, and stayed there for 5 s more | 15,700 shards had no standby at the notice. Their repairs queued behind all promotions, and in a cell with queues those take 14 s or more by design |
| **In the calm, 2,000 to 9,700 shards were degraded in every sample** | A shard counts as degraded while any voter's machine is silent or a second late. On those hosts some eight machines were at any time, and a late on-demand node counts for 3,100 shards |

So the 3,624 were no more than the calm's. By their own logs, 14 of the 16 cells had every shard healthy at some time between 39 and 49 s after the notice. But never all at once.
What the 210 doomed nodes still held when they went was not recorded. A doomed standby stays by design, until its successor is ordered.

## What was changed, and what each gains

| Change | Before | After | Measured by |
|---|--:|--:|---|
| A copy is searched a machine only if some pool could improve it | 16 ms of each 2 s in the calm, and 125 to 190 after a wave | 6, and 25 to 60 | The model of one cell, which gives the same orders either way |
| Repairs and promotions have a pace each | 21.3 s | 13.7 s | `TestRepairsDoNotWaitForPromotions`: a quarter of the shards lack a standby, and 30 s of notice |
| The planner rests after a status, and starting nodes get a brief one | A pass for each step with an asker | Three a second at most | By construction |
| A planner that has stepped back stays back for ten minutes | 20 s | | `TestAPlannerThatKeepsStandingStillStepsBack` |

In a real cell on 16 boxes, five copies then took 17.5 s, against 27.5 on the same boxes before. That is one run each, and the build had other changes too.
Later the sweep was also slowed while over 256 moves wait. That was not measured by itself.

**`healthy_at_end` can still fail in a fleet on such hosts,** with nothing left to heal. It asks that no voter of any shard is late at one moment, and the calm never met that.

## What was not done

- **A thread for the planner.** The node's state machines share the roster with it, and the simulation would need a second clock. Not making the work was simpler.
- **Not counting a voter that is late for under 1.5 s.** The status would be steadier, but `spotkv wait` and readiness would then pass just after a machine had died.

## Wrong guesses

- That the 3,624 were a backlog. Only about 560 of them had five safe copies and a bad spread, and the rest came and went with late machines.
- That a cell of 130 real processes and 64 gateways could be studied on four cores. It did not finish its founding.
