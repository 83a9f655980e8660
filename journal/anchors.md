# Anchors

**The problem.** If every spot pool went at once, about 90% of the shards were lost, while the on-demand machines stood empty.

| Question | Choice | Why |
|---|---|---|
| A voter or the standby? | A lazy voter | A shard can park on it without a promotion, and spot holds a sixth less |
| Do repairs make anchors? | No | A wave would queue on a few links |
| Is a lost anchor rebuilt as the standby, which saves a copy? | No | Its shards would lack standbys for the hours that one machine needs for 133 GB. One that only restarts does swap back, with no copy |
| How many? | To 75% of the space, and eight times a spot machine's share | The rest is for rescues. Above 85% they leave |
| More teams, since spot holds less? | No | Twelve nodes had three, and most frames held one message. So seats hold a fifth more than the mean |

## Results

These ran on a crowded machine.

| Check | Result |
|---|---|
| `all_spot_goes`: 12 spot nodes on 10 Mbit/s, 30 s of notice, 3,300 shards on one anchor | All parked and none unavailable, in three runs of three. The last went on to five voters after 20 s, with every key right. The first two missed the check's own limit: the anchor had been told a thin link, and then zones were still being spread |
| The same without notice, 300 shards | `recover` rebuilt all from the anchor |
| `TestAnchorsOutliveAllSpot` | 20 seeds of 20 |
| CPU an operation over a build without anchors, `bench/yardstick`, three rounds | 1.06, 1.03, 0.99 |
| p99, likewise | 1.46, 1.01, 1.06 |

These are later runs, at a load of 80 to 200 on 24 cores. The last had eight cores of its own.

| Check | Result |
|---|---|
| `all_spot_goes` as above | All 3,300 parked in three runs of three. Two were healthy in time, with every key right. One had five voters after 62 s but missed the 150 s for the spread, so its keys were not checked: the first new machines were all in two zones |
| Sieges in which every spot machine goes, now among the seeds | 16 of 16 read every value from the anchor |
| The steepest fall in Bamboo's traces, `a100x1-east1b` from 27,700 s, 15 times as fast: 11 of 15 spot machines in nine pools, eight at once. 600 shards, 40 MB a node, 8 Mbit/s | No lost majority, lost write, unread key or client error, in three runs. In two, 77 and 7 shards were still degraded 90 s after the end |
| CPU an operation over a build without anchors, five rounds on 12 nodes | 0.95, 1.03, 1.08, 0.92, 0.95 |
| p99, likewise. It was 20 to 36 ms, so the disk was not quiet | 0.99, 1.00, 1.03, 1.01, 1.25 |

The model's harshest trace, SkyPilot's, has no licence and was not replayed.

**A new cost.** On-demand machines now count among a shard's voters. If they are gone and its spot voters lose power before the repair, it waits.

## Salvage orders jammed the last link

`TestEveryShardParksInTime` has one seed. Of 16 others, 3 lost some majorities before teams, and 11 lost most or all with them.
The planner is among the doomed there, so its successor's link takes a second of reports. Handovers time out, copies take their shard for leaderless, and each repeats a salvage order to the voter that stays: up to four times its link.

| Change | Seeds of 16 that lose a majority |
|---|--:|
| A doomed leader does not rehearse parking | 11; not kept |
| No second full report for a request that crossed the first | 10 |
| No order to a voter that is late | 10; not kept |
| **Orders to voters are spaced out over the node, until one says that it wants the copy** | 1 |

That was not all of it: [reports are now packed](parking-in-time.md#a-pace-that-falls). The link there is 0.8 Mbit/s for 300 shards.
