# Telling death from congestion

## The problem

A full cell that was 60% busy lost a pool, and was down for nine seconds or for good. Counting messages by kind showed the nodes' share of it. Every observer
told the whole cell of every suspect. The timeout followed two pings in 400 ms, so it stretched after the false verdicts and not before. And an alarm reached
its own suspect, which then checked all its replicas.

A prototype cured that with a special state: after three verdicts, survivors got 900 ms for 7 s. It noticed a second loss late, and did nothing for a cold start.

## The choice

A verdict needs evidence that others are prompt (the roll call). Three announcers tell the cell. The timeout follows the round trip that every frame already
measured for slow machines. `docs/failure-detection.md` has the rules.

| Not chosen | Why |
|---|---|
| Adopting another node's verdict | It would save two pings for each dead machine, but one cut link could then depose a leader |
| Alarms from anyone, after a random wait | Not run. The wait must exceed a trip to suppress the others, and trips are long just when it matters |
| The planner as the one announcer | It is the busiest machine in a loss, and may be lost itself |

## What each part gains

`go run ./cmd/detsim -storm loss -seed N`, with one part switched off at a time. Medians of seeds 1 to 5, in the second of the loss. The calm has 28,000 frames a second, and the queues carry about 46,000.
These runs are from before the last row's change. The stall varies by 300 ms between seeds, so only large differences in it mean anything.

| Switched off | Frames | p50, ms | p99, ms | Longest stall, ms | False verdicts in all five |
|---|--:|--:|--:|--:|--:|
| Nothing | 42,500 | 11 | 319 | 602 | 1 |
| Announcers: every observer tells the cell | 45,500 | 31 | 463 | 641 | 1 |
| Checking a suspect's pool | 44,400 | 23 | 352 | 564 | 0 |
| Round trips from frames | 42,900 | 12 | 295 | 539 | 13 |
| The roll call | 40,100 | 7 | 240 | 387 | 3 |
| Nothing, and prompt frames count for the roll call | 41,000 | 7 | 244 | 399 | 5 |

So the first roll call made a real loss worse: it was itself a reaction that sent packets. Its gain is under overload. In five runs of `-storm burst` there were 70 false verdicts without it, and 4 with it.
Letting frames stand for answers, and calling the roll after an alarm only for the verdict, kept that (1) at a third of the cost.

In a simulated cell of 125 nodes, with the prototype's rules in the gateways, the first version of this and of [the order of recovery](recovery-order.md) changed the loss's first half second so (one seed):

| | Before | After |
|---|--:|--:|
| Frames of alarms | 6,525 | 742 |
| Nodes' pings | 14,493 | 9,830 |
| `AskLeader` | 21,622 | 41 |
| p99 of writes, ms | 590 | 227 |

With the third release's gateways that cell still stayed saturated, though its nodes made only 56 false verdicts. The nodes' rules alone do not cure a collapse.

## What separate machines added

On shared hosts a box of eight nodes froze for 100 to 300 ms several times a minute, while the others were prompt. No roll call can tell that from death.
So a false alarm now puts off later verdicts. With four such pauses of 250 ms in a simulated run, that cut false verdicts from 649 to 270, and the p99 of the second pause from 190 to 70 ms.

It also put off the verdicts on a real loss, to about 600 ms after it by the times at which writes ended. Hence the exception for most of a pool.

Those hosts also made 91 changes between slow and well in 40 s. The machines really were several times slower than their neighbours, but each only for a moment.
So in a busy cell one must stand out for 5 s. The first test for busy, round trips of 8 ms, took a region with hops of 5 ms for one, and failed 12 of 22,882 seeds.

## What failed

- **Believing every round trip.** The end of an outage delivers frames that are a second old, and a death just after it took 2 s to notice. `false-alarms.md` had met the same. Now a trip counts for at most twice the last.
- **Probing a voter whenever a write is hurried,** to find deaths sooner. The stall was 492 to 882 ms against 429 to 611 on four seeds, and it costs pings in the calm.

## What is left

Pings to the dead have a pace of their own, beside the budget for probes. With one budget, a cell that had used it up would not notice a machine's return.
