# One step for each shard, and one queue

This supersedes parts of `promotions.md`, `zones.md`, `replica-sets.md` and `standby.md`.

## Problem

Standbys were added to a planner that had been built for copying, and nothing was taken out. At `19472a2` seven functions sent orders, each behind its own gates, and no
file said what a shard would do. Model-made reviews and tests on real processes found four faults, each where one path lacked a rule that another had:

| Fault | The rule that was missing |
|---|---|
| A drain put three voters in one zone | Repairs looked at spread, and promotions did not |
| In a slow drought, 210 standbys fell to 19 | The wait for replacements was one flag for the cell, which every loss renewed |
| A disk that hung for 5 s had its machine copied | A silent voter changed places with the standby, and an ailing one was retired |
| A machine that flapped got its leaders back each time, at 75 transfers a second in a cell of 125 | Only new machines were on probation |

## Options

| Option | Verdict |
|---|---|
| Add the four rules | The quickest, and it leaves the cause: the next rule would again be needed in several places |
| Solve for the whole cell's placement, and order the difference | Not built. It would find gains that need two moves at once, but its work grows with the cell, on a loop that also serves requests |
| **One function for a shard's step, one for a destination, and one queue** | Chosen |

## Choices inside it

- **A ticket claims the pool that its copy is to go to.** The same sums say whether a repair can keep its spread in time, and keep later classes out of that pool.
  They replace the backlog by zone, the flag for a hurried repair, and the lists of what two sweeps had wanted.
- **The sweep never stops.** Before, a dozen places had to remember to restart it. Now it decides 32 shards in each plan of a calm cell, and 256 while any has a ticket.
- **Spread counts all six copies, by family too.** The price is that a small family holds more. Founders draw such sets only if all are at format 3, since each places for itself.
- **One map keeps copysets together:** the last destination of each. It replaces three mechanisms.
- **A dead standby is dropped before a repair only if that needs its pool.** That saves a change of configuration for each such shard.

Also gone: the cost factors for zone, family and load, shunning the family of a thinning pool, the limit of 6% over a pool's level, and moving a leader ahead of its replica, which leaders now do themselves.

## Figures

From the model without data (`go test ./internal/core/planner -v`, and `-bench 'Repair$|Wave/cells=1$'`). Before is the planner just ahead of this change.

| | Before | After |
|---|--:|--:|
| Random fleets of 20 that fail `TestRandomFleets` | 18 | 0 (of 100) |
| A pool with notice, no standbys: five copies | 17.7 s | 17.9 s |
| The same: shards crowded by zone or family, over ten seeds | 19.6% | 5.0% |
| The same: bytes copied again afterwards | 35% | 24% |
| The same, with few links left in its zone: five copies, and shards crowded by zone | 22.3 s, 1,253 | 17.9 s, 1,511 |
| With standbys: five voters, with and without notice | 3.5 s, 5.1 s | 3.6 s, 5.1 s |
| From the notice until every standby is back; replacements come at 90 s | 202 s | 176 s |
| Growth of the majorities that could be lost: two waves with standbys | 1.45 | 1.40 |
| One wave without | 1.26 | 1.38 |
| Lines of the package without tests (`19472a2`) | 3,588 | 3,182 |

We aimed at a quarter fewer lines, and missed. The files that decide shrank by over a quarter. The rest is reports, the status, routes and founding, which grew.

### What each refinement gains

We first deleted these three, and the model missed them. All rows are without standbys.

| Repairs | Large replicas | Unequal links | Growth of majorities |
|---|--:|--:|--:|
| Ignore copysets when choosing a machine | 69.1 s | 21.6 s | 1.62 |
| Prefer the copyset's machine while its window is open | 68.6 s | 21.4 s | 1.56 |
| And scatter shards over 1 MiB in the queue | 65.6 s | 21.4 s | 1.56 |
| And wait for that window | 67.9 s | 19.8 s | 1.34 |

Waiting without a bound left whole copysets behind one stalled machine. A repair now waits only while the queue has other work for every window.

### The pace of promotions

In the simulated busy cell (`detsim -storm`, 48 nodes, queues 59% busy), a quarter of the nodes got 30 s of notice. That storm is not in the suite, since it does not yet pass.

| Promotions | Seeds | Longest stall, ms | Median latency after the first two seconds, ms (calm: 2) |
|---|--:|---|---|
| Over 3.5 s | 2 | 473, 1,017 | 9 and 90 |
| That, with 0.5 orders under way for each machine, not 1.25 | 2 | 124, 399 | 10 to 12 |
| Over 7 s | 2 | 162, 152 | 5 |
| **3.5 s, rising to 6 s as round trips pass 5 ms** | 6 | 84 to 119 in four; 373, 389 | 5 to 8 |

A fixed 7 s would cost a calm cell its five voters in 5 s, and leave a busy one no margin in the 10 s after a silent loss. Starting at the slow rate, and
ordering last the shards whose leader is doomed, each left the same stalls in some seeds, so neither was kept. Those stalls begin in the first second, when the table's change is spreading too.

## Wrong guesses

- We took levelling swaps for harmless. One made a standby of a voter on a disk that was 85% full, which dropped it. It was rebuilt and swapped again, for ever.
- We thought that the queue's order made the 3 s of calm after a repair needless. Without it, moves began while the last repairs were being swapped in.
- We expected deciding every step afresh to be cheap. A wave in a cell of 12,500 shards without standbys first cost the planner five times the processor. Skipping
  the steps that cannot start brought that to about 1.2 times (one run each, on a busy box).

## Left

A gain in spread that needs two moves at once is not found. Zones never need that; families can.

## Promotions after a notice, in a busy cell

Six seconds is the limit for a loss without notice, and at first it bound every wave. In `detsim -storm notice`, whose queues are three fifths busy, that pace filled them, and
hedges and pings then kept them full for up to four seconds. Each row adds to the one before, unless it says otherwise.

| Change | Longest stall by seed, ms (limit 250) |
|---|---|
| None | 593, 493, 177 |
| A notice leaves promotions until two thirds of it | 127, 478, 166, 99, 119, 77 |
| Instead of the next row: brake from 4 ms, not 5. Not kept | 109, 462, 231, 101, 106, 96 |
| They gather pace over 0.8 s | 77, 88, 134, 110, 60, 71, 92, 81, 106 |

What was left after the first change was the first half second: the notices' own burst, before any round trip had shown a queue.
