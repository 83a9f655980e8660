# Reads under overload

**The budget here is superseded by `admission.md`.**

## The problem

Nine nodes shared two processors, and 2,000 clients each kept 16 commands of 1 KB going, 70% of them reads. `278a605` answered them all. With quorum reads, the same load ran at
about half the rate, and in two runs 767 and 8,047 reads failed. The box was busy with other work, so the figure to trust is the nodes' CPU time for a command. Each row is from single runs of 20 s.

| Reads | Nodes' µs a command | Commands a second | Failed |
|---|--:|--:|--:|
| `278a605`: at the leader | 32.6 | 62,000 | 0 |
| Polled | 59.6 | 34,000 | 8,047 |
| The same code, with polls turned off | 33.5 | 60,000 | 0 |

## The wrong guess

We blamed second tries. They explain errors: a voter dropped a poll that had waited 200 ms, and the tries took up to 36 times the median, which is longer than the hold. But only 9% of
reads had a second try, so they could not explain the rate. The third row does. A poll is three requests, each key is cached on three replicas, and under load a leader confirms many reads in one round.

## Options

| Option | Verdict |
|---|---|
| Only answer, and ration second tries | Needed, but leaves the cost of the first try |
| Skip polls when many calls are in flight | Not built. Each of 200 gateways sees few, however saturated the nodes |
| Skip all polls while the median read is slow | Not built. Leader reads take two round trips, so they could keep the median high for good |
| Poll one read in 16 meanwhile | Not built. A quiet gateway would take minutes to notice the recovery |
| Keep 8 polls in flight while the median *poll* takes 20 ms | Chosen. A quiet gateway always polls, and a busy one soon sees the median fall |

Twenty milliseconds is about ten times a healthy median. A lower mark would also trip in a wave, where reads that need no leader matter most.

Hedges and resends share a budget of one for five calls. The old ration for resends, 2,000 a second for each node, never bound in a large cell, and a call was resent after 300 ms even if
most calls took longer. Now that wait follows the median. A resend that turns out to be needed is free, so the calls of a broken connection do not have to wait for the budget.

At first a poll without budget went on to its leader. When the load began, about 7,900 did, each on top of its own three requests. Now it waits for budget or for half of its hold, and 0 to 76 do.

## Result

| Load | `278a605`: µs, commands a second | Now |
|---|--:|--:|
| 2,000 clients | 27.3, 74,000 | 26.2, 77,000 |
| The same again | 27.2, 74,000 | 22.8, 88,000 |
| With a node frozen after 6 s | 33.5, 60,000 | 26.1, 77,000 |
| 100 clients | 64.1, 31,000 | 74.4, 27,000 |

Nothing failed in any of these. With 100 clients the median hovers at the mark, 57% of reads are polled, and the rate is 14% under the first release's.

Not measured: a large cell that is short of processors. There a gateway's suspicion timeout, which stops at 600 ms, may still move calls off nodes that are only slow, and no budget covers that.
