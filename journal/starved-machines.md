# Starved is not dead

## The problem

On busy hosts a half-idle cell had a calm p99 of up to 983 ms, in bursts of false verdicts, elections and refusals. Two pools of eight that stopped for half of the time, in bursts of 60 ms, raised p99 to 5 to 9 times the calm's, though every shard kept three sound voters.

The provider's `slow` event now has `stall` and `whole_box`. The simulation has five storms, which `go run ./cmd/detsim -storm NAME -seed N` plays: `starved-pools`, `starved-boxes`, `busy-hosts`, `short-loss` and `peak-loss`. They showed four causes.

- A machine compared its timers with five neighbours in its zone, which a starved pool half fills. At most an eighth of a cell could be slow, and only after 5 s if round trips were long.
- The starved machines' round trips stretched everybody's timeouts, and so put off the hurrying of the very writes that they held up.
- They were taken for dead at each long stall, again and again.
- A starved gateway took its own stalls for the cell's queues.

## The roofline

A starved pool's leaders hold 25% of the writes for half of the time. So they stay out of the p99 of ten seconds only if they have gone after 0.4 s of stalls. One stall cannot be told from a pause, so two or three must pass, which take 0.2 s on average and over 0.4 s in some runs.
The target of three times the calm's p99 therefore has no slack in the window of the onset. After it, nothing need wait at all.

## The signal

A busy node keeps a timer 5 to 10 ms ahead, which it pushes on and so seldom fires. Its lateness, less twice the processor time used, is a stall. Each frame's header says what share of the last second was lost so (`slowness/stalls.go`).

| Tried | Result | Now |
|---|---|---|
| Excusing a machine with three times its neighbours' traffic, as before | Of six stopped processes, five were found. The p99 stayed at 8 times the calm's | Processor time tells work from starving |
| Comparing the own figure with those last heard | When all were starved alike, the first to notice was singled out in 3 seeds of 3 | Each figure is compared with the own one at the time it was sent |
| Timing the disk across a stall | The same, by the disk, in 3 of 3 | Stalls are left out of it |
| Going only by the frames that come anyway | With teams, four machines of ten were found 0.5 to 0.8 s late | One roll call widens the sample |
| No bound on the number | On one saturated box 75 verdicts came in a minute, as machines took turns | A machine must also stand out from the cell's mean of the last 5 s, and twice as far once an eighth are slow |

## What each change gains

Seed 1 of each storm, before shards were in teams. Each row adds to the last. The p99 is of writes over the whole run, in ms.

| Change | `starved-pools`: p99 | False verdicts | `starved-boxes`: false verdicts | Refused |
|---|--:|--:|--:|--:|
| None | 152 | 512 | 536 | 0 |
| The signal. Slow machines stretch no timeout, and may be quiet for a second | **573** | 46 | 152 | 100 |
| Their leaders are replaced in turns, or where a request waits, and do not hand over | 106 | 78 | 130 | 0 |
| A slow leader's heartbeat no longer calls that election off | 101 | 61 | 130 | 0 |
| A gateway discounts its own stalls | | | 70 | 0 |

**The wrong guess** was that finding them was enough. Five hundred elections at once filled the network. From the third second on, the p99 of `starved-pools` was about the calm's in every row but the first, which had 27 to 248 ms.

Subtracting a gateway's stall from a round trip was wrong too. Answers that came during a freeze then looked instant, and windows opened on a congested cell: the storm `pause` had a stall of over 4 s. Such a trip is now left out.
Nor is a slow leader deposed unless a majority is prompt, since that election would wait for the starved.

## A loss on busy hosts

With every process starved, the suspicion timeout stretches to seconds. But hosts make machines late one by one, so most of a pool that falls quiet at once is evidence enough. `short-loss`, seeds 2 to 4:

| Change | p99 of writes, ms | Longest stall, s |
|---|--:|--:|
| None | 860, 827, 795 | 2.4, 2.7, 2.4 |
| An alarm counts half of the stretched timeout, and not 75 ms | 795, 827, 811 | 2.2, 2.3, 2.1 |
| Gateways and nodes wait less for a whole pool | 598, 606, 623 | 1.9, 2.3, 1.9 |

Under overload, small pools are often mostly quiet by chance. So a gateway also requires twice as many quiet machines there as in all other pools.

## What gained nothing

| Patch | Result |
|---|---|
| [Polls avoid a voter for eight times its last late trip](starved-machines/late-voters.patch) | Reads' p99 on `busy-hosts` went from 80, 87, 89 to 95, 90, 94 |
| [A candidate ignores its slow leader for a whole round](starved-machines/longer-shunning.patch) | Of ten pairs of runs, writes had a better p99 in one, a worse in three, and the same within 4% in six |

## Overload, after teams and carried polls

`cell-overload.yaml` had served 7,300 and 7,865 a second, with at most one error. With teams and carried polls it collapsed, as did a full cell at 90,000 a second.
The scenario's links between zones were nearly full, and those drop what has waited 50 ms. The likely reason is that the window hardly felt that: a carried poll's stamp left out its wait for the other voters, and one full link moves no median.
These are single runs, on eight cores of a machine that was busy otherwise. They differ too much to rank the changes. The last row is what was kept.

| Change | Served a second | Errors |
|---|--:|--:|
| None, in three builds | 4,336; 5,739; 6,352 | 16,045; 761; 253 |
| The stamp counts that wait | 5,898 | 418 |
| That, and a call keeps its place while the cell is congested | 6,584 | 3 |
| The stamp, and no hedge passes calls that wait | 6,584 | 42 |
| That, and the window follows the upper quartile of nodes | 7,445 | 19 |
| The stamp, with `SPOTKV_TICK=never` | 7,931 | 73 |
| All four changes | 6,661 | 13 |

No test of the simulation shows these, since its boxes do not tick, and have no links between zones. Each now has a test of its own, which fails without it: three in `router/congestion_test.go`, and `TestACarriedPollsStampCountsTheWaitForOtherVoters`. Not tried: a window that reacts to lost packets.

## On real processes

`ce999f9` and `a96d964` took turns on an otherwise idle machine of 32 cores, with four scenarios at once. The host took much from the first run of each. A limit of 70 s cut four of the new build's runs short, marked `?`. Its runs take about 15 s longer, which was not traced.

| | `ce999f9` | `a96d964` | Target |
|---|--:|--:|--:|
| `starved-pools`: writes' worst p99, ms | 770, 225, 246 | 45, 27, 11 | |
| That over the calm's | 9.8, 3.5, 21 | 2.6, **3.3**, 1.3 | 3 |
| The same of reads | 8.8, 1.9, 15 | 1.5, 2.5, 1.3 | 3 |
| `cell-storm`: longest stall, s | 2.9, 1.3, 1.1 | ?, 0.3, 0.6 | 1 |
| Its errors | 8, 0, 0 | ?, 0, 0 | 0 |
| Its errors on five cores | 1,827, 1,605, 419 | **14, 209**, ? | |
| `cell-overload`: served a second | 3,691, 6,750, 7,735 | ?, **7,145**, ? | 7,500 |
| Its errors | 1,868, 684, 75 | ?, 0, ? | 0 |

One more run of `cell-storm`, beside other work, had a stall of 0.7 s and no error, but was not seen to return to the calm.
The simulated full cell (`-full -storm peak-loss`) lost a pool at 90,000 a second with no error and no refusal, in both seeds that were run. In the second, its cold start had 1,861 refusals, which fails that storm's check of the calm.
`scenarios/cell-90k.yaml` and `cell-starved.yaml` are for 16 boxes.
