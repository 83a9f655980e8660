# Takeover: a waiting call replaces its leader

The design is in [takeover and order](takeover-and-order.md#takeover), and the argument in [the manual](../docs/replication.md#takeover). This page has what building it showed. All tests are model-made.

## The problem

On [uneven hosts](uneven-hosts.md), writes had a worst p99 of 240 to 330 ms, where an ideal quorum gets 16. Each waited for one machine until a verdict on it, and most pauses end before any verdict.

## How it was measured

- **Real:** `bench/mainjob`, row `uneven-calm`, four runs side by side on 8 cores each of a machine of 32. Seeds 1 to 3. Runs vary by a factor of two, mostly with how long their nodes tick.
- **Simulated:** the storms `uneven` and `uneven-loss`, in a cell of that row's shape: 29 nodes, 12 gateways, 1,500 calls a second, and ample networks. A write takes 3.5 ms there, so its tail is longer than the real one.
- **Short of packets:** the other storms, in the small busy cell, whose queues are 60% busy in the calm.

Figures are the worst 10 s p99 in ms, by seed. Other work landed between the tables, so compare only within one.

## What each step gained

| Simulated, `uneven` | Writes | Questions a second |
|---|--:|--:|
| Before | 131, 154 | 0 |
| Takeover | 130, 75, 65, 58 | 280 |
| That, with [second tries](second-tries.md) for followers, and no budget for rolls | 56, 61, 44, 41 | 410 |
| That, and the timer allows for queues | 45, 56, 47, 42 | 270 |

There were about 25 takeovers a second, for 450 writes.

- **Asking the leader first.** The design asks all five at once. In the busy cell four rolls of five found the leader running, and the rolls took 3,200 frames a second of 26,000. That filled the queues, and made reads worse than before: 68 and 287, against 32 and 42.
  Now the leader is asked alone, and its grace passes before the others are asked, not after. So it costs no time.
- **No budget.** Rolls first drew on the budget of reactions. Hedges had emptied it, so writes sat out whole pauses. The timer is its own budget.
- **One roll for a shard,** not for a call. Fifty waiting calls cost six messages.
- **The new leader counted on the old one.** Its first write or read went to the usual followers, of which the paused leader was one, and waited for the hedge. It now counts on no follower that has yet to acknowledge its term.

## The timer

| Real | One request a round trip: reads; writes | Up to four in order: reads; writes |
|---|--:|--:|
| **Second tries' timer at a quarter, and four of the longer queues** | 19, 17; 40, 31 | 54, 65, 45; 73, 79, 55 |
| Three times the quickest tenth | 19, 24; 49, 44 | 38, 51, 33; 45, 69, 40 |
| That, with entries to all five | 40, 19; 99, 51 | 41, 49, 32; 55, 56, 41 |
| Always 3 ms | 15, 18; 23, 31 | 40, 34, 76; 53, 49, 105 |

A set with 12% really stolen is left out. No option is steadily better, though the quick ones probably gain a fifth with pipelines.
They lose where packets are short. With a quicker timer the storm `notice` had 62 to 76 for writes, against 49 to 68, and `starved-boxes` missed its limit on three seeds of four. A real cell was short of packets too, so the careful timer stays.

**The target of 35 ms is met only with one request a round trip.** A pipeline has two or three rounds, each as slow as its slowest shard. What stands in the way:

- Pauses lengthen the timer. Nearly half of all writes meet one somewhere, so the upper quartiles of writes and of queues both hold some. On crowded cores, traces showed timers of 20 to 50 ms before takeovers of 5 to 10.
  A gateway with 56 calls a second cannot tell a pause from a queue at one node. The voters can, since they hear the leader all the time. Letting them say so is the next thing to try.
- The write that urges is sent back once as overtaken, since a new leader takes all earlier writes to have been sent when it opens. The start of its campaign would do, and save a round trip. Not built.

## The risks

| Risk | What happened | Test |
|---|---|---|
| One shard overloads every leader | Patience first doubled with each new leader, from 2 ms. Failed elections then counted for nothing. By terms and from 4 ms, five times a leader's capacity brings 62 campaigns in the first second, and up to 2 in each later one | `TestAShardThatOverloadsEveryLeaderDoesNotStorm` |
| 256 gateways | 1 to 3 terms, and 46 to 70 ms for the slowest write, against 143 to 151 without takeover | `TestAllGatewaysTogetherCauseFewElections` |
| Large values | Another gateway's small writes deposed a leader 4 to 6 times during one large write. Voters now ask for patience while a large message is arriving from it. **An upload that fills a leader's link can still cost a few takeovers,** since no voter sees it | `TestLargeValuesOnThinLinks…` |
| Cut links between voters | I had not foreseen it. A gateway that reached them all ended term after term, and the election through a hub never finished. Voters that reach no majority, or have long been leaderless, now decline | `TestAHubTakesOverWhateverItsLog` |
| A request that ends its leaders | Takeovers would carry it to a third within milliseconds, before any verdict | `TestARequestThatEndsLeadersStopsAtTwo` |

Three tenths of the mixed seeds also get stray urges, for any term and with no roll. Nine plants are caught.

## What was deleted

| Slow leaders | `starved-pools`, writes | A lossy or slow-disk leader: the longest call after 1 s |
|---|--:|--:|
| Followers depose them all at once | 162, 242 | Not measured |
| Only the planner moves them | 50, 71 | Up to 213 |
| **They hand over at the pace of a hint** | 69, 97 | 25 |

The mass deposal was itself the worst second of that storm. I had meant to leave slow leaders to the planner, but a slow disk or a lossy link answers the roll, and then keeps its calls.

A gateway now takes a node for dead only after 600 ms, and its probes of pools and stand-ins are gone. In the storm `loss`, writes went from 99–128 to 70–99, and pings in the first second from 2,100 to 960.
That uncovered polls which sat out their last try for a dead voter while the others declined.

**Not deleted:**

- `slowness` is whole. Switching its verdicts off made no steady difference (real, with pipelines: 141, 124, 93 against 160, 121, 116). But they still spare a starved machine the verdict of death, and find slow disks and lossy links.
- Nodes' verdicts still come after 150 ms, and a false one still elects all of a machine's idle shards. A second's patience for all made no difference at 29 nodes (154, 129, 117). It may in a full cell.
- Detours serve a gateway that reaches under three voters.

## A wrong guess

`starved-boxes` began to miss its limit. I blamed gateways that wake from their own stalls, and a switch for that made the storm better than ever.
But every gateway counts its start as a stall, so the switch had turned all second tries off. Done right, it gained little.
The cause was healthy gateways' hedges and rolls into one box's long queue, which the median round trip does not show. With the upper quartile of queues in both timers, seeds 1 to 8 keep every limit.
Simulated reads on uneven hosts pay for that: 27, 22, 28, 23 against 21, 22, 18, 22.

## Two bugs from those last steps

- With the gateway's verdict at 600 ms, the resend at 300 ms came first, and carried a request that had ended two leaders to a third. A call is no longer sent again while its node is quiet.
- A gateway with two writes a second keeps the time of its first for a long while. One waited 58 ms for a roll, and then 19 for the leader. The grace is now bounded by round trips, but **the timer still starts from its first sample.**

Seed 6 of `starved-boxes` has little margin. It failed again when the roll's timer took the longer of the round trip and the queues, in place of their sum.
