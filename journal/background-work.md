# Background work after a loss, on late hosts

Models made all of these runs. It follows [the last runs](the-last-runs.md), whose silent loss failed requests for 14 s, and [takeovers on starved hosts](takeovers-when-starved.md).

## The problem

`test/faults/limits/silent_loss_election_storm.py` has 14 nodes on four processors, on hosts that stop them for a quarter of the time. Two spot machines and the planner vanish.
With 5,100 replicas a node, the same seed failed 941 requests in one run and 78 in the next, and a write's hold is 2.5 s.

A model tester had blamed the turns of idle elections, which came faster the longer their queue was. A profile of the five seconds after the loss, and a reading of the way that a pre-vote takes, found three causes:

1. **A waiting request's pre-vote stood in the queue of the idle ones.** Its campaign began at once, as the comments promised. But every pre-vote goes through its node's window for repeated messages, which passes 32 in two round trips. And a voter that has campaigned for a while declines roll calls, so no takeover helped.
2. **Waiting cost more than electing.** Every replica that awaited a turn was visited every 5 ms. Visits were about a fifth of the nodes' processor time, and starting the campaigns 5%.
3. **Nothing bounded the work by what the cell could bear.** Campaigns, stand-ins and promotions each had a time by which to end. So a longer queue meant a higher rate. Each urgent campaign also took 63 idle ones of its team along for free.

## The options

One build with switches, 12,000 shards, seed 1, one run each. Runs of one build differ by a factor of two, so only the large steps mean anything.

| Pre-votes pass the queue | Waiting replicas rest | Allowance of shards | Failed | Worst second's p99, ms | Every shard led again, s |
|---|---|---|--:|--:|--:|
| No | No | None | 78 | 2,611 | 7.9 |
| No | Yes | None | 191 | 2,751 | 9.1 |
| Yes | No | None | 5 | 2,157 | 6.1 |
| Yes | Yes | None | 0 | 1,423 | 4.8 |
| No | Yes | Falls as the square of the suspicion timeout | 0 | 1,561 | 8.5 |
| Yes | Yes | Falls in proportion | 0 | 1,223 | 6.7 |
| **Yes** | **Yes** | **Falls as the square** | 0, 0 | 541, 531 | 3.3, 2.4 |
| The same, and leaderless voters answer roll calls | | | 0 | 988 | 3.4 |

The last row was also no better on a harsher seed, with 949 ms against 637. So voters still decline.

**What was kept** is all three. The allowance (`elect/spare.go`) is 1,280 shards a second for each node of a cell that is well, which is about the old pace. It falls as the cube, so that it meets the measured square at twice the timeout, and never below 40.
While any machine that answers has a notice there is no limit, since no pace may outrank a deadline. A node's stand-ins always get six shards in a batch, or campaigns that cannot succeed would starve them.

| Seeds 1 to 3 | Failed, before | Failed, after | The longest request after, ms |
|---|--:|--:|--:|
| 3,400 replicas a node | 4, 0 (two seeds) | 0, 0, 0 | 583, 365, 388 |
| 5,100 | 941, 0 (two seeds) | 0, 0, 0 | 1,331, 1,221, 1,185 |

## Time to heal

These had 12,000 shards, beside a full run of CI on the machine's other processors. Each cell has seeds 1 and 2.

| | Release 0.10 | Now |
|---|--:|--:|
| Failed | 4, 6 | **5**, 0 |
| Every shard led again, s | 5.0, 4.9 | 9.4, 2.1 |
| 95% healthy again, s | 15.5, 16.2 | 17.4, 14.9 |

## What is left

**With 5,100 replicas a node, seed 1 still fails now and then** (`silent_loss_on_denser_nodes`). One of its survivors has only two fifths of its time. What was kept failed 1 of 5 runs of that seed, with 5 errors.
Three more remedies were tried beside CI, and none was kept. [The patch](background-work.patch) has them.

| Remedy | Runs that failed | Errors in those |
|---|--:|--:|
| A leaderless voter declines roll calls only once its leader's term has ended | 1 of 3 | 194 |
| Stand-ins get their least batch only once a second | 3 of 5 | 5, 2, 6 |
| An idle shard's first pre-vote passes the window too | 3 of 6 | 115, 7, 4 |

So the rate on a crowded machine may be well over one in five. In the bad runs roll calls go on for seconds and bring no takeover, and in two of them the cell took a live machine for dead.
My guess, which was not traced, is the starved survivor. The loss leaves many shards three voters, so all their work needs it. But the allowance goes by round trips that leave out machines which are slow. To count those would let one slow machine hold back every repair.

## What I guessed wrong

- **That a slower pace would cost much time to heal.** In most runs leaders came back sooner, and the shards were healthy about as soon.
- **That the pace was the main cause.** The queue of pre-votes was.
