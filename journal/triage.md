# Triage against first come, first served

**The planner no longer has the switch for first come, first served** (`one-queue.md`). Those rows can be repeated at `19472a2`.

## Problem

When several pools go at once, the links cannot replace everything before the deadline. Only a few shards have three
replicas in the doomed pools, so the order of the copies decides whether any majority is lost.

## Measurement

`BenchmarkTriage` in `internal/core/planner`: the real planner on a model without data. One cell of 128 machines at 1 Gbit/s
and 12,500 shards; pools of 32, 9 and 9 machines get 30 s of notice. One seed. First come ignores urgency in the
planner's line and at the destinations.

| Replica | Policy | Majorities lost | Shard-seconds parked | Seconds to five copies |
|---|---|---|---|---|
| 40 MB | first come | 252 | | 109 |
| | first come, parking | 0 | 10,223 | 116 |
| | triage, parking | 0 | 0 | 104 |
| 200 MB | first come | 490 | | 556 |
| | first come, parking | 0 | 104,019 | 609 |
| | triage, parking | 0 | 0 | 550 |
| 1 GB | first come | 529 | | 2,772 |
| | triage | 440 | | 2,681 |
| | first come, parking | 0 | 582,843 | 3,040 |
| | triage, parking | 0 | 41,653 | 2,847 |

At 40 and 200 MB triage alone loses none either. Rows that lose shards have fewer left to heal.

Triage costs no time. Where it cannot meet the deadline parking is what saves the shards, and triage still cuts the
refused writes to a fourteenth.

## How it is built, and why

- **Short windows.** A destination gets three to eight copies, and the rest wait in the planner. Ordering all 12,500 at
  once would fix each destination before anyone knew which links are slow or which pool goes next.
- **A window per urgency.** A copy counts only against copies at least as urgent, so a second wave overtakes the first
  without any order being cancelled.
- **Copies under way count as safe.** A shard with two safe copies gets one urgent learner, then goes back in line with
  those that have three.

## Spread against speed

With at most two replicas in a zone, most of a lost pool's replicas can only go to the same zone, which is the one that
has just lost its machines. So a repair of more than a second uses every link and leaves the spread for later.
`BenchmarkRepair` (40 machines, a 25% pool, ten seeds) takes 1.08 times the links' bound. The price is that 36% of the
shards are left with three replicas in a zone or family, and that mending and levelling afterwards copy another 54% of
the wave's bytes, at routine pace. Repair that keeps the rule throughout was not measured.

The first version became choosy again for the last second of backlog, which idled most links at the end. Staying
hurried until the repair is over took one run from 1.11 to 1.08 times the bound, and one with fast links from 1.18 to 1.10.

## What random storms found

`TestStorms` mixes reclaims, restarts, refusals and takeovers while a tenth of the messages are lost or late.

- 4 of 2,000 seeds sent leadership to a learner: four voters and one caught-up learner passed for a shard at rest.
- 1 of 6,000 went quiet while unbalanced: the sweep ended while the lightest machine was resting between copies.
