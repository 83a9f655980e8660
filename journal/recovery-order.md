# Recovery in order

## The problem

When a pool was lost, every follower of every lost leader campaigned within 45 ms. In a simulated cell of 125 nodes that was 63,000 requests for pre-votes in the first half second, where 12,400 are needed.
Rounds restarted before their answers had arrived. And each request that named a dead leader had its shard ask that leader again.

## The line

Each node queues its campaigns, and starts at once only those that a request waits for. Every voter of a shard queues, and leaves the line when another asks for its vote,
so nodes agree on nothing and a shard still has about one campaign: 11,800 requests in that cell.

The pace was the one thing that mattered. `go run ./cmd/detsim -storm loss -seed N`, seeds 1 to 3, in the second of the loss:

| A node's campaigns a second | Saved up | p50, ms | Longest stall, ms |
|--:|--:|--:|--:|
| No line (five seeds, a later build) | | 166 | 890–1,437 |
| 40, the first guess | 4 | 174–207 | 810–1,177 |
| 40, less as round trips grow | 4 | 122–182 | 980–1,103 |
| 20 | 2 | 60–82 | 681–769 |
| 10 | 4 | 56–75 | 664–1,210 |
| **10** | **2** | **12–29** | **461–621** |

Forty had looked good in the cell of 125, where a node has four times the traffic and so far more room. Following round trips reacts too late: the queue is full by then.
Ten takes about 1.6 s, and promotions begin only after 1.5 s, so five voters come hardly later.

First campaigns after a start do not queue. A gateway has no route to a shard that never had a leader, so its requests could not jump the line.

| Also switched off, five seeds | Effect |
|---|---|
| Answering an early pre-vote at the verdict; holding back `AskLeader` while the machine is suspect | None on latency in that cell. They save a round for a voter whose verdict is late, and messages to the dead |
| Hurrying writes by the cell's slow round trip | None in a loss. At three times the rate, 18,200 requests were refused without it and 16,900 with it |

## Handing over before a promotion

A leader that was to be replaced used to enter the joint configuration, hand over inside it, and leave the rest to its successor. Those transfers were the ones that stalled.
Now it hands over first and drops the order, which the planner repeats to the new leader. With a quarter of the small simulated cell given 30 s of notice, and promotions over 3.5 s (medians of five seeds):

| | p50 in the first second, ms | Longest stall, ms | Refused |
|---|--:|--:|--:|
| Inside the joint configuration | 64 | 1,139 | 633 |
| Before it | 23 | 232 | 0 |

That cell's queues are nearly full either way, so the planner's pace matters as much: on a later build the stall was 546 ms at 3.5 s, and 133 ms at 7 s (eight seeds).
With a pace that follows round trips, batches of 16 for a leader still overflowed a queue in the first second of two seeds in eight. With batches of 8, 17 of 18 seeds of `-storm notice` stall for under 250 ms.
Seed 11 does not: its queues stay full until the promotions end, and it stalls for 770 ms.

A late `TimeoutNow` is now refused, but its `Vote` can be late too, and no expiry covers that. So the leader that such a vote deposes stands again at once.

## The third entry stays

A promotion ends with an entry that removes the old voter, or with an empty one. Without the empty one, a second of promotions after a silent loss had 32,000 frames, against 32,700.
That entry is what makes the end of the joint configuration durable at the followers, and is sent again if lost. Without it, voters that restart could wait for an old majority that is gone. Two percent is not worth that.
Leaving the removal until the next standby is added would not save the entry, since the empty one would take its place. It was not tried.
