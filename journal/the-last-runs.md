# The last runs of a cell and of the fleet

## The questions

1. Gateways and the load have always shared the nodes' boxes, so a stall that a client saw could be its own gateway's. With boxes of their own, does one cell lose a pool with no error and no stall over 2 s, with notice and without?
2. [The last runs](a-cell-in-turn.md) had bursts of errors. Which box was stopped in each such second? One machine cannot say, since it has one host.
3. If the cell passes: does the full fleet, with notice and without, and how far is it from the floor on the same boxes?
4. With the gateways apart, the boxes are half idle, and the first second, before any process ticks, had the lowest median. Do ticks and carried polls still pay there? Only real tunnels can price a packet.

## One cell, with its gateways apart

`cell-short.yaml` and `cell-silent.yaml` at `cb6560b8`, with `fleet: {gateway_boxes: 8, gateways: 32}`: 130 nodes on 16 boxes, and 256 gateways and the load on 8 others, each of 8 cores.
The traffic began 110 s after the boxes, so that the founding's standbys were done. One run each, by [the recipe](full-fleet.md#the-recipe). Times are of writes, in ms.

| A pool goes | Stolen; on the worst box | Median | p99 | Worst 10 s | The floor's | Errors or refusals | Stall | Five copies again, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| With 30 s of notice | 14%; 39% | 53 | 162 | 207 | 5.0; 35; 56 | 0 | 602 | 9.5 |
| Silently | 15%; 37% | 55 | 209 | 260 | 5.1; 44; 110 | 0 | 775 | 3.5 |

**So the cell passes the gate for the fleet: no error, and no stall over 2 s.** In both runs the worst ten seconds came before the loss. In the second of the silent loss the p99 was 332 ms, and two seconds later it was the calm's.
That run also had three later repairs, so that its scenario's figure for five copies is 37 s, over its limit of 10. The first run is over its own limit of 250 ms for a stall.

The first second was as good as any. So the [earlier errors in it](a-cell-in-turn.md#the-ticks) came either from sharing boxes or from an unfinished founding. These runs changed both at once, and cannot say which.

## Ticks on half-idle boxes

The same layout, calm, for 250 s, at 16% stolen. Every process changed its design each ten seconds, by [this patch](the-last-runs.patch). Figures are medians over a design's seconds, less the first three of each turn, for all requests. A slip in the script left this run without a floor.

| Design | Median, ms | p99 | Median of each turn | p99 of each turn | Frames a second | Cores |
|---|--:|--:|---|---|--:|--:|
| **As it is** | 30 | 106 | 33, 24, 39, 25, 31, 36 | 100, 88, 172, 98, 99, 958 | 232,000 | 37.5 |
| No carried polls | 28 | 150 | 26, 23, 35, 22, 28, 44 | 102, 307, 195, 125, 122, 778 | 293,000 | 38.7 |
| No ticks, and so no carried polls | 24 | 105 | 19, 15, 23, 24, 26, 36 | 80, 65, 120, 118, 106, 215 | 306,000 | 41.2 |
| No ticks in gateways | 35 | 120 | 47, 27, 25, 31, 42, 36, 49 | 143, 82, 83, 118, 125, 135, 238 | 235,000 | 37.9 |

I had guessed that ticks cost this cell a third of its tail. They cost a fifth of its median and none of its tail, and save a tenth of its CPU. On fuller boxes [they keep the tunnels from filling](where-the-time-goes.md#what-i-guessed-wrong). So nothing was changed.

**That run had one burst, of 29 errors and 22,689 refusals from second 222 to 237.** All of them came through two of the eight gateway boxes. On those, the load's own generator ran up to 0.4 and 1.3 s late, though it has priority and needs nothing from the store.
The other six had no error or refusal. Five of them saw no stall over 0.44 s, and the sixth, whose generator was 0.17 s late, one of 1.4 s. So the hosts were starving those gateways.
