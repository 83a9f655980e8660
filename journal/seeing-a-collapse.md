# Seeing a collapse

## Problem

At `19472a2` a busy cell on 16 boxes answered the silent loss of a pool with nine seconds of brownout and 15,000 errors or more. No test had shown it.
The seeded simulation's machines were infinitely fast, so a retry cost nothing. A run's report had latency and errors, but not what the fleet was busy with.
And a build that refuses half of its load on purpose would have looked the same there as one that times half of it out.

## Counting

Every frame leaves through `wire.Outbox`, in a node, a gateway or the simulation. So the counters are there: an atomic add for each message and each frame.

| Option | Why not |
|---|---|
| Count in the transport | The simulation has no transport, and should print the same table |
| Publish them with a node's other figures | Those are copied every 800 ms, which smears a storm of one second over two |
| Scrape `/metrics` every second | It also gathers Go's and the kernel's figures, for 117 processes on the 8 cores under test. `/metrics/traffic` has only the counters |

A process that is frozen or starved answers late. Its counts are then spread over the time since its last reading, so a flat stretch in the table means a late reading.

## The generator was the queue, twice

Each request in flight has a connection, and there were 2,048 a box. At 10,900 requests a second, a wait of 200 ms at the gateways fills them. Their number now follows the rate.

That was thought enough until the table got its `lag` column. In `cell-overload`, one run each, on 8 cores that other jobs also used:

| Generator | Sent late by at most | Median wait for a refusal |
|---|--:|--:|
| As one process among 118 | 6,801 ms | 2,785 ms |
| At a higher priority | 54 ms | 311 ms |

Lowering the machines' priority instead needs no root, but then any other job on the box starves the cluster.

A refusal was first recognised by the word "overloaded". `19472a2` uses that word too, for a request that was sent and met a full queue, and 115 of its errors passed for refusals.

## A simulation that can collapse

Processors alone were not the model. On the real boxes round trips reached 360 ms with processors idle, so each box also has one packet queue, which drops
what would wait for over 100 ms. A lost packet holds up its connection as in TCP. That is what turns a queue of 100 ms into silences of 200 and 600.

The one fitted number is a packet's time in that queue. The full cell, with the rules of `19472a2`, loses a pool:

| Queues busy in the calm | Frames in the first second | Errors | Median afterwards |
|---|--:|--:|--:|
| 58%, the first guess | 508,000 | 0 | 51 ms for one second |
| 77% | 763,000 | 19,115 | 500 to 1,300 ms, to the end |
| 77%, with admission and the other new mechanisms | 378,000 | 0 | 29 ms for one second |
| Real boxes, two runs | not counted | 14,800 and 26,000 | 400 to 1,000 ms for 7 to 9 s |

That takes four minutes and 12 GB. The small cell has twice the shards for each request, so its elections weigh more, and it collapses at 59%, in half a minute.
Errors and false verdicts there, in seeds 1 and 2 with those rules:

| Storm | Errors | False verdicts | Calm again |
|---|--:|--:|---|
| `loss` | 2,089; 2,040 | 3,756; 3,683 | No |
| `two-losses` | 4,193; 3,276 | 4,327; 4,123 | No |
| `pause` | 4,715; 4,285 | 8,276; 8,061 | No |
| `restart` | 2,360; 1,922 | 7,556; 7,636 | No |
| `burst` | 21,060; 23,883 | 8,549; 8,606 | No |

After the pause and the burst every machine is alive, and the cell still sends 2.5 times its calm frames. So the loss was only a trigger.

The inner checks visit every replica after every step, which 14,400 replicas do not allow. The traffic is therefore counters, whose answers have cheap bounds.

## What it found

Five seconds after a second pool was lost, the planner ordered every shard whose standby had died to drop it. Those orders went to the head of the line, since they "take no link's time".
But each is a change of configuration: 1,087 came in one second, and the median went from 2 ms to 44. Paced like the repairs that follow them, the worst second's median is 6 ms.

## Checks that were too strict at first

| First version | What showed it wrong | Now |
|---|---|---|
| Twice the calm's median 5 s after two losses | Shards without a standby are copied for ten seconds by design, at 1.4 times the calm's frames | No refusal and a median under 30 ms from then, and the full check once the repairs have ended |
| No error in a pause | A quarter of the small cell freezes, and with it some shards' majorities. A write has 2.5 s, of which the pause takes 2 | Those shards are excused, and so are the writes that a gateway held as it froze: about one a run |
| No false verdict in a burst | Up to 9, in the first second, as the queues overflow | Up to 16 then, and none later. A timeout that ignores the load gives 2,539 |

## Planted storms

Seed 1 of `burst`, when admission had just been added:

| Planted | Errors | Served a second | Frames an operation |
|---|--:|--:|--:|
| No admission | 1,083 | | 10.3 |
| Hedges after 5 ms, without a budget | 0 | 4,066 | 11.7 |
| Resends after 25 ms, without a budget | 0 | 1,214 | 42.0 |
| A suspicion timeout that ignores the load | 0 | 4,622 | 10.4 |
| The calm, for comparison | 0 | 3,600 | 7.7 |

Taking away only the budget for reactions is not caught by `burst`: with admission and timeouts that follow the load, few reactions fall due. In `loss` it lengthened the longest stall from 0.82 s to 1.02.

## What the simulation misses

Its bottleneck is the packet queue. With real processes on 8 shared cores the bottleneck is the processors, and there `cell-overload` still had a p99 over a second,
and errors in five runs of seven, when `burst` already passed. So CI runs the real scenarios as well, on counts. Of those, the frames of the busiest second tell little
once processors are full: 1.35 times the calm's for `19472a2` and 1.42 for the new rules. False verdicts tell more, at 3,036 against 302.
