# Passing over machines that lag, and what else the slowest writes wait for

All tests here are model-made. It follows [takeover](takeover.md) and [second tries](second-tries.md).

## How it was measured

- **Traces.** A temporary build printed each step of every call that took over 25 ms, on real processes and in the simulation.
- **Real:** the row `uneven-calm`, four builds side by side on 8 cores each, seeds 1 to 3, with at most 0.6% really stolen.
- **Simulated:** that row's shape with 600 shards, up to four requests in order, warm caches, and means of four seeds. *With ticks* has 40 gateways, 6,000 requests a second and a tick of 3 ms.
- **Short of packets:** the storms, whose network is three fifths busy in the calm.

## What the traces showed

A round trip took 0.5 ms, and yet a gateway waited 15 to 49 ms before it asked a leader.

1. **A machine that answers everything late was never passed over.** A leader forgave a follower at its next acknowledgement, however late that was. The verdicts of slowness missed the two late senders, since starved machines had taken the eighth of the cell that may be slow.
2. **That lengthened the timers.** Most of such a leader's writes took 16 ms, so its hedge waited as long. Over a quarter of a gateway's writes were then slow, and the roll's timer went by their upper quartile.
3. **One round in three met a pause at a quarter of its machines,** which counted four times as a queue.
4. A takeover chose its heir by log and rank, and so often chose a late sender.
5. The urging write came back as overtaken every time.

## What each change gains

| Simulated, each added to the last | Median, ms | p90 | p99 | Frames for a request |
|---|--:|--:|--:|--:|
| Before | 8.8 | 22.7 | 42 | 8.58 |
| Leaders and gateways pass over machines that lag, no tardy heir, and the urging write is taken | 7.8 | 19.2 | 37 | 8.41 |
| Not kept: the roll goes by the median write, and by queues that last | 7.8 | 19.1 | 36 | 8.63 |
| Not kept: hedges after 2.5 round trips for 4 | 7.5 | 18.1 | 34 | 8.77 |

With ticks, passing over took the median from 36 ms to 33 and the p99 from 118 to 113, for 4% more frames.
One run on a real cell, with the quicker roll too, gained nothing: 76 and 254 ms against 78 and 213, with 10% more packets. Its hosts differed, and rolls were 2,400 of about 20,000 more frames a second.

By themselves: taking the urging write gained nothing that showed, the heir 2 ms of p99, and the leaders' passing over 5. A mean of round trips did about as well as the latest one, 35 against 36.

| Real: writes' p99 over the whole run; in the worst 10 s, ms | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| Before | 74; 79 | 48; 50 | 52; 63 |
| Passing over | 52; 65 | 58; 82 | 52; 62 |
| That, and the quicker roll | 50; 72 | 45; 52 | 45; 70 |
| That, and every timer as quick | 84; 174 | 41; 51 | 30; 34 |
| Before, with timers that ignore all queues | 37; 53 | 51; 79 | 39; 51 |

The worst 10 s vary by a factor of two between runs, with spells in which all eight cores are crowded. Passing over took the median write from 9.0–13.1 ms to 7.1–7.8.

**Quicker timers were not kept** ([the patch](passing-over-quick-rolls.patch) has the quicker roll, and hedges after three round trips). They gain a tenth on these hosts, and lose more where packets are short, as they are in a real cell.

| Writes' p99 on seeds 1 and 2, ms | `notice` | `starved-pools` | `starved-boxes` |
|---|--:|--:|--:|
| Before | 33, 37 | 31, 52 | 29, 34 |
| **Passing over** | 26, 40 | 30, 50 | 26, 30 |
| That, and the patch | 48, 62 | 33, 60 | 41, 52 |
| That, and every timer as quick | 53, 54 | 42, 73 | 53, 68 |

## The verdicts of slowness stay

We had meant to delete them, since takeovers cover a late leader. They do not cover it well enough.

| | With verdicts | Without |
|---|--:|--:|
| Real, before these changes: writes' worst 10 s, ms | 79, 50, 63 | 83, 108, 83 |
| Simulated p99 before; with passing over and quick timers | 42; 33 | 54; 35 |
| `starved-pools`, with quick timers: writes' p99 on seeds 1 and 2 | 42, 73 | 168, 193 |
| `starved-boxes`, the same | 53, 68 | 91, 86 |

Without them both storms miss their limits, by up to five times. Those runs gave every machine a second before the verdict of death, so that was not the cause.
A gateway of a large cell hears from a node a few times a second at most, and of the full fleet once in seven seconds. It cannot learn that a machine is starved, so each call finds out by a second try, and those fill the network.
Only the machine's own word reaches all gateways in time.

Passing over did take the judge's evidence away. A machine with late packets got so few frames that its verdict took 2 s, where it had taken 1.4. It now pings two neighbours while its few round trips stand out.

Two seeds of `starved-boxes` then missed their limits narrowly, as other work changed the timing.
Polls had ranked a sound voter in a long queue level with a starved one, and now ask it first. And gateways gave a slow machine 600 ms before their verdict of death, where nodes give it a second. Now both do, which took seed 2 from 41 false verdicts to 23.
As first written that also put off the pings of a slow machine, which go by the same timeout, and one call of `TestLeadersLeaveStarvedMachinesHoweverMany` then took 30.7 ms against its limit of 30. Now only the verdict waits. That call was not traced, and the test is as it was.
**Seed 6 still has little margin:** its onset takes three seconds where the check allows two, after false verdicts on machines that have yet to call themselves slow.

## The churn of leaders

The logs of a real cell of 130 nodes had 89 verdicts of slowness in 90 s, all on 7 of its 16 boxes. So they were true. Each hands about 100 leads away, and the planner hands them back from 10 s later, which doubles with every relapse.
That explains the 114 transfers a second. With their votes and the writes that they misroute they were about 2% of the frames. The 50,000 routes a second are those changes times 256 gateways, in 520 frames.

The planner also undid takeovers. It waited 15 s after a *shard's* election, and meanwhile handed the pausing machine other shards. It now waits 15 s after a *machine's* last takeover.
With no evening at all, the simulation had a quarter fewer elections, 2% fewer frames, and the same p99. **So the churn is not what makes the tail.**

## A read's four hops stay

| A read while nodes tick | Hops | Packets of its own |
|---|--:|--:|
| Direct | 2 | 6 |
| The other two voters answer the gateway | 3 | 4 |
| The gateway asks those two, and they tell the voter that has the value | 3 | 3 |
| **Carried** | 4 | 2 |

Each attestation must follow the read's start, so no design has three hops and two packets. The real cell sent 215,000 frames a second, and 34,000 carried polls. A third packet would add 16% to save about a quarter of a read.
There, half as many packets again tripled even the limit's p99. So the designs with three hops were not built.
In the simulation with ticks and an ample network, direct polls had a median of 23 ms and a p99 of 95, against 33 and 113, for 26% more frames.

**Not kept: a carrier that passes over a quiet voter, and hedges by itself** ([the patch](passing-over-carrier.patch)). It had 31 and 108 ms, and 3% fewer frames. The slowest 1% are nearly all writes.

## The longest stall

In two runs of a real cell, every stall of over 2 s, and the longest of 1.9 s, was at a gateway of one box. In the first that box lost 48% of its time, and its nodes' steps took up to 430 ms, of which under a tenth was work.
A pipeline takes its rounds in series, and each meets such a stop. Other boxes' gateways saw up to 1.96 s in the same second. That box held eight nodes, and so perhaps three voters of a shard, but this was not traced.

**One cause was ours.** In the storm `pause` all the slowest calls were reads that a leader did not hold when it was asked. A node that wakes from a pause of a second must learn the time before it reads, and dropped reads until then.
The gateway's resend takes twice the suspicion timeout, which that very pause has stretched to 0.6 s. So a pause of 1 s could stall a read for 2.2 s. The node now keeps such reads for that round trip (`node/postponed.go`).
The storm's stall went from 3.89 and 3.57 s to 3.68 and 3.53 on seeds 1 and 2, against a limit of 4. What is left there is a network that the waking machines fill, with round trips of 200 ms and lost packets. Whether the real cell's stalls were such reads is unknown.

## Large commands

Five nodes and a gateway shared one busy core with 7 spinning processes, and got six `ZADD`s of 20,000 members. Two got `UNKNOWN`, and the others took 1.3 to 2.6 s. In release 0.9, which has no takeovers, one did, and the others took 1.4 to 2.2 s.
The leader changed under nearly every command in both. With 3 spinning processes none of eight failed in either. So takeovers do not make [that bug](bugs/unknown-under-overload.md) much worse, and it is not mended.

## What stands in the way

A write whose leader is paused takes seven steps in series: the wait, the leader's grace, the others' answers, the votes, the first entry, the write, and the reply. Each can meet another pause.
With ticks those took about 25, 10, 7, 18 for the election, and 12 ms. Many of the slowest writes had two or three of their five voters stopped or late at once, which no timer mends.
