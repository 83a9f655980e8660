# Takeovers on starved hosts: three gaps, and why they stay

All tests here are model-made. It follows [passing over](passing-over.md). **Nothing of it was kept.**

## The question

Writes' worst p99 was 98 ms in `uneven-silent` and 266 in `uneven-busy`, against targets of 50 and 100. And [`cell-storm` fails now and then](bugs/cell-storm-fails-now-and-then.md) on a crowded host. What do the slowest requests wait for?

## How it was measured

- **Traces.** A temporary build logged each step of every call, beside each stop of every host. It ran in the simulation, and on real processes on four cores.
- **Real:** one program with switches, side by side on a machine of 32 cores. A row of `bench/mainjob` had 8 cores, and `counted/cell-storm.yaml` had 5. Seeds 1 to 3.
- **Simulated, uneven:** the shape of `uneven-silent`, with hops of 0.1 ms and ample processors. Means of four seeds.
- **Simulated, starved:** the shape of `cell-storm`, with 2,900 requests a second on two cores, which they fill. Eight seeds.

## Where the time goes

These are real, of the product as it is, with at most 0.8% really stolen. Times are of writes, in ms, by seed.

| | `uneven-silent` | `uneven-busy` |
|---|--:|--:|
| p99 of the worst 10 s from the loss | 89, 44, 97 | 307, 178, 195 |
| The report's p99 for the calm before it | 56, 34, 74 | 348, 150, 336 |
| p99 of the worst second | 160, 89, 352 | 565, 260, 252 |
| Median of the whole run | 7.9, 6.1, 7.1 | 43, 24, 28 |
| Cores of nodes and gateways, in the two seconds before the loss | 2.7 to 3.5 | 5.5 to 5.9 |
| The most in a second after it | 4.4, 4.5, 4.0 | 5.6, 5.9, 5.7 |

**`uneven-busy` misses its target before anything is lost.** Its servers get no more processor time for the repair than they had, so the eight cores are full. The traffic and the provider share them.

**In `uneven-silent` the loss adds 30 to 60% to the calm's p99,** and its worst second is one of the first three. Those hold the elections, the promotions, and the start of a spell in which one more machine sends 900 ms late.
Many of the slowest traced calls had one voter dead and two others stopped or late. Others waited for a timer that a pause had lengthened: a leader that has just woken hedges after 50 to 200 ms, since its own pause is in all its round trips.

## The three gaps

| Gap | What happens | Remedy |
|---|---|---|
| **Stalls** | Each stall of 30 ms at a gateway begins the wait for a roll call again. A starved gateway so calls next to none: one simulated loss had 5 takeovers, and 83 to 115 with forms of this remedy | A stall excuses the leader only until a much later question has been answered |
| **Declines** | Voters whose verdict on a dead leader comes first decline the roll, as long leaderless. The others refuse their pre-votes. A write took 367 ms so, where a takeover takes under 40 | Decline only once the leader's term has ended. A running candidate then must not pass its requests on, or they go to the dead leader |
| **Idle rolls** | A call that goes round a silent leader calls the roll at once, though the voter is about to name the successor. That is ten messages | The voter gets the usual wait first |

[The patch](takeovers-when-starved.patch) has the three remedies, with tests that fail without them. With it, every storm kept its limits on the seeds that CI plays.

| Simulated, starved | Writes that failed after the loss | p90, ms | p99 |
|---|--:|--:|--:|
| As it is | 74 | 343 | 1,375 |
| Declines alone | 76 | 343 | 1,383 |
| Idle rolls alone | 69 | 344 | 1,370 |
| Stalls and declines | 20 | 399 | 1,185 |
| **The patch** | 14 | 377 | 1,166 |
| That, and no grace for a leader that already owes an answer | 13 | 378 | 1,195 |
| That, and a grace for the unknown leader of a later term | 12 | 380 | 1,189 |

**Real processes said the opposite.** The host of these runs really stole 14 to 22% in the two rows, and 4 to 5% in `cell-storm`.

| Real | As it is | The patch |
|---|--:|--:|
| `cell-storm` on 5 cores, nine runs: client errors, median (range) | 1,103 (339–3,077) | **1,612** (937–2,350) |
| `uneven-silent`: writes' worst p99, ms | 135, 123, 101 | 164, 188, 97 |
| `uneven-busy` | 573, 655, 311 | 795, 631, 598 |

On five cores `cell-storm` timed out in the calm too, so it shows an overloaded cell, and not the narrow failure on eight. Still, nothing there speaks for the patch.
The likely cause, which was not traced, is that it takes over live leaders that are only starved. The simulated processes take turns evenly, so a live leader always answers within its grace. Real ones do not, and had thousands of false verdicts.
So the first two gaps may be what keeps a starved cell from electing all the time.

## Other options

These real runs had a quiet host. *Eager* is the last row of the simulated table, without the remedy for idle rolls. In it any later answer ends a stall's excuse, and a declined roll hastens the voter's campaign.

| Writes' worst p99, ms | `uneven-silent` | `uneven-busy` |
|---|--:|--:|
| As it is | 89, 44, 97 | 307, 178, 195 |
| Eager | 69, 48, 51 | 442, 188, 242 |
| That, with timers that go by queues that last for two rounds, and hedges that ignore round trips | 70, 59, 62 | 479, 217, 229 |
| Eager, with only three promotions in a node's batch | 84, 63, 55 | 299, 205, 209 |

Eager may gain a quarter where processors are ample, but it lost in all three busy pairs. Runs of one build and seed differ by about as much, so three runs settle neither.

| Simulated, uneven | Writes' p99, ms | Frames for a request |
|---|--:|--:|
| As it is | 46.9 | 10.1 |
| The remedies for declines and idle rolls | 47.6 | 10.1 |
| Hedges that ignore round trips | 48.5 | 10.1 |
| Gateways' timers that ignore queues | 44.2 | 10.5 |
| Gateways' timers that go by queues that last | 43.7 | 10.3 |
| Entries to all five | 47.3 | 11.2 |
| No timer heeds queues, and no patience with a shard's new leader | 44.9 | 10.5 |
| On three cores: as it is; idle shards elect 0.6 s later | 55.9; 58.0 | 9.8; 9.9 |

## What I guessed wrong

- **That the timers make the tail.** With all their caution removed, the simulated p99 fell by 4%.
- **That the loss makes `uneven-busy` slow.** Its calm is as bad.
- **That the simulation's starved cell stands for a real one.** It had a fifth of the errors where real processes had half as many again.

## Seen on the way

The provider's thread that plays the weather sometimes wakes late, and hosts that are stopped then stay stopped. In 24 runs on the quiet host that happened twice for over 0.1 s: 154 and 205 ms.
On an overloaded box it once lasted 471 ms, at the very moment of the loss. The cause was not found, and the report does not show it.

## What stands in the way

1. **`uneven-busy` and `cell-storm` need a cheaper operation.** Both fill their cores, or nearly, in the calm, and every quicker reaction costs more of them. Here an operation takes about 1.1 ms.
2. **`uneven-silent` cannot beat the calm,** which is near its 50 ms already. A pipeline is up to four rounds, each of which needs a running leader and two running followers, of hosts that are stopped a fifth of the time. In the simulation no timer or fan-out moved that by more than 7%.
3. **A gateway cannot tell a dead leader from a starved one** in less time than the starved one takes to answer. Any remedy for the gaps must be timed on real starved processes.

Not tried: calling no roll at all while a cell is congested, which these results suggest. Not traced: the run of `quiet-notice` that had 233 ms with a tenth stolen.
