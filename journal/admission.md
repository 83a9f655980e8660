# Admission, and one budget for lateness

**[A later entry](overload.md) changes when calls are refused, and adds a window for one node.**

This supersedes the budget of `reads-under-overload.md`, and the gateway's half of `false-alarms.md`.

## The problem

A cell of 125 nodes and 256 gateways, on boxes 60 to 75% busy, fell over at a silent loss or a cold start, and stayed down. On the hosts of this entry `19472a2` had a p99 of 4 s
from its first seconds at 37,500 operations a second, and answered nothing after the loss. Each gateway had 0.5 requests in flight in the calm, so no limit that it had ever bound, and
together they could save up half a million hedges. Every reaction to a late answer sent more packets.

## What to measure

| Signal | Verdict |
|---|---|
| A call's latency | Not built. A script, a cold disk or a lock looks like congestion, and one hot shard would close the window for all |
| How long a node has been quiet | The prototype's. It reads zero while a node answers steadily, each answer 400 ms late |
| Nodes' own word on their load | Not built. The queues were in the network, while the nodes' processors were idle |
| A stamp that the node returns, less the time it held the request | Chosen. It costs about 4 bytes each way, needs no state, and also times answers that come after their read has been settled |

The median is over nodes, not answers, for the hot shard's sake.

## The window

It moves by the square root of target over delay, plus one, once a round. Single runs on 16 boxes, offered 75,000 a second for 20 s, with the first rule for refusing (below):

| Target, least window | Served a second | Served p99, ms | `UNKNOWN` |
|---|--:|--:|--:|
| 20 ms, 4 | 60,300 and 64,200 | 970 and 700 | 20 and 0 |
| 40 ms, 8 | 68,500 | 870 | 0 |

`cell-overload.yaml`, on 16 separate boxes of 8 cores that were already saturated in the calm, each with one run. The generator was starved there too, so only the rates mean anything.

| Build | Served a second |
|---|---|
| `19472a2` | 2,710 and 2,891, with 130,000 errors |
| 20 ms, 4 | 2,500, 3,147, 3,245, 3,975 |
| 40 ms, 4 | 1,627, 3,039, 6,111, 6,637 |
| 40 ms, 8 | 2,991, 3,791, 6,626, 7,806 |
| 80 ms, 8 | 3,703, 5,313 |

**The wrong guess** was that a short target costs nothing. A busy cell gets cheaper as it gets busier: 8.0 frames and 1,330 µs an operation at 37,500 a second, and 6.6 and 870 at 68,500.
A window that is too small settles at a low rate, with delays that come from the scheduler and that no window mends. Hence the floors.

## When to refuse

| Rule | Result |
|---|---|
| Last in, first out | Not built. It starves a closed loop's oldest requests |
| Refuse only while the backlog keeps setting records | Not built. Clients that retry at once keep it doing so, and an import beside an application would start it |
| After 300 ms, in a queue that has stood for 700 | 347 to 804 refusals in each of three runs at 37,500 a second, which the cell can carry. Hosts stall for about a second several times a minute |
| After 600 ms, and then after 150 while that goes on | None in one run, and 988 in another, all when one box stalled for 2 s. On busier hosts, 150 to 1,900 in the first two seconds of each run |
| The same with 800 ms | Chosen, as the longest that still refuses within a second. It was not measured by itself |

A trace of that run showed the stalled box's gateways at the least window, with round trips of 80 ms: 100 requests a second of 146. So the window now stays wide enough for
what was lately served promptly. In the model of `TestAHiccupOfTheHostRefusesNothing` that alone took 1,897 refusals to none.

The price is the start of a true overload, which cannot be told from a hiccup: for about half a second, requests are served after 450 to 800 ms. We put a wave without errors first.

A pipeline is known by its connection having other commands unanswered, and is never refused early. Separate queues for reads and writes failed: a closed loop drifts into one of
them, which gets only half of the turns.

## Three ways in which a burst overshot

In a model of 50 gateways and one queue, 7,500 calls at once made that queue 1.45 s long. In turn:

| Change | Longest queue, s |
|---|--:|
| A round ends only on answers to questions from after its start, and a call keeps its place until it is overtaken. With the next row | 1.29 |
| No hedge until a later question has been answered | Within the above |
| Medians leave out samples from before the round | 1.14 |
| That for 100 ms at most, and one witness is pinged in place of every quiet node | 0.60 |

The first window, 32 for each gateway, accounts for 0.33 s of that.

## A cold start

`cell-overload.yaml` starts at three times the calm rate, and its errors were all in its first three seconds. In the model, with five times the capacity from the first moment:

| Change | Longest queue, s |
|---|--:|
| None. Each node had heard few gateways yet, so each gateway took the floor of a lone one | 1.29 |
| A gateway takes itself for one of 256 at first, and its idle window is twice the floor, not four times | 0.54 |
| The first answer of each node bounds the length of the way, which the queues had passed for | Under 0.3 |

On boxes that this scenario saturates, runs with errors went from three of four to two of eight, and the most in a run from 365 to 2.

**A real trade-off:** adding four to the window each round, not one (`6bc865c`). It keeps a small window open under a moderate delay.

| Adds | Cell of 125 at 37,500, one run: refusals at the start | At 75,000: served | `cell-overload.yaml`, eight runs: errors |
|---|--:|--:|---|
| One, with a wait of 600 ms | 1,228 | 67,600 | 0 in six, 1 and 2 |
| Four, with 800 ms | 0 | 70,600 | 1 to 143, in all eight |

One stays: a refusal is safe to retry, and `UNKNOWN` is not.

## The budget and the verdict

One rule serves hedges, pings and verdicts: nothing is concluded from one node's lateness until a later question has been answered. The timeout follows the round trips
themselves, where it used to stretch only after two false verdicts. Removing the budget alone, from the simulated cell, took the stall at a loss from 0.82 to 1.02 s and at a
restart of all gateways from 1.71 to 1.91 s. So the window and that rule do most of the work, and the budget is the bound behind them.

Tried in the simulated loss, eight seeds each, and not kept:

| Change | Frames in the worst second, over the calm's | Stall, ms |
|---|--:|--:|
| None | 1.52–1.63 | 429–611 |
| Fewer pings while many nodes are silent | 1.52–1.69 | 427–616 |
| That, and no probing of a silent node's pool | 1.53–1.66 | 428–679 |
| That, and a least window of 4 | 1.52–1.72 | 427–663 |

## What is left

- A gateway that starts amid an overload takes the queues for the length of the way, and so takes more than its share until they drain once.
- Windows protect a cell, not one node: at two requests a second from each gateway to each node, no window for a node would ever bind.
- A host that stalls for longer than any it has lately still draws a verdict from most gateways. That costs each of them one resend for each write in flight.
- One starved box still costs errors. In three runs with notice at `4fcdbb1`, the two in which a host took 33 to 47% of a box's time had 143 and 396 errors, and the third none.
  The median does not move for one box, whose eight nodes keep their leaders until they have stood out for 5 s. A window for each node cannot help (above), so the next
  thing to try is for a starved node to give up its leaders sooner.
- Writes that meet a dead leader and then a live one that is taken for dead can still be refused as harmful: three in one silent loss.
