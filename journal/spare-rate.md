# A rebuild as fast as requests allow

This replaces the fixed spare rate of [one scheduler](one-scheduler.md). The rest of that entry and of [strict order](strict-order.md) stands.

## The problem

All background work shared 16 MiB/s. A full-size fleet lacked its standbys for over 20 minutes after a wave, and real pools fall in bursts.
Compaction came first in that share and lasts as long as the writes do. Writes of 8 MB/s left a rebuild 1 MiB/s, so a shard of 100 MB outran every standby.

## Options

Only the last of each table was built.

| The signal | Verdict |
|---|---|
| None: a higher fixed rate | One rate cannot suit both a busy core and an empty new machine |
| Waits for the log, or late timers | [Tried before](yielding.md). Each sees one resource, and the disk's estimate once stopped an evacuation |
| The gateways' p99, through the planner | The true measure, but it does not say which machine to slow, and needs new messages |
| **How long requests wait at this node, against its own calm** | Sees the disk, the processors and the peers at once. An idle machine has no reason to wait |

| Against starving | Verdict |
|---|---|
| A higher pace for routine moves | It would pass a repair that is paced lower |
| Routine moves before compaction in the queue | Compaction's own pace is still charged to the share, and fills it |
| **Compaction is not charged to snapshots** | One gate less for each chunk. During a rebuild compaction has only its own pace, as in a wave |

The earlier controllers failed in three ways, and each is ruled out here. This one can only raise the rate above the old fixed one, so it starves nothing.
It learns the calm only while no routine move runs, so it cannot ratchet on delay that it causes. And the most urgent snapshot takes what it adds, so it inverts no order.

## Figures

`bench/fleet/rebuild.yaml` on 32 cores (AMD EPYC), a core for each spot node. Time is from the replacements' arrival. Each p99 is the worst of 10 s, in ms.

| Disks | Build | Standbys back, s | Reads' p99, calm | In the rebuild | Writes' p99, calm | In the rebuild |
|---|---|--:|--:|--:|--:|--:|
| One real disk for all | `19472a2` | 45 | 21.0 | 21.0 | 21.0 | 23.0 |
| | | 45.5 | 14.7 | 13.6 | 15.9 | 14.0 |
| | | 45 | 19.2 | 10.9 | 19.2 | 12.8 |
| | This change alone | 18 | 21.5 | 17.9 | 23.3 | 15.7 |
| | With the planner's one queue | 18.5 | 8.5 | 7.5 | 8.5 | 9.1 |
| | | 33 | 4.2 | 10.5 | 6.0 | 11.5 |
| | | 18 | 14.2 | 50.2 | 17.4 | 42.0 |
| In memory | `19472a2` | 45.5 | 3.6 | 4.3 | 4.2 | 4.5 |
| | With the planner's one queue | 34.5 | 3.1 | 5.7 | 3.5 | 6.9 |
| | | 42 | 2.8 | 2.9 | 3.3 | 3.7 |
| | | 43.5 | 2.5 | 3.2 | 3.0 | 3.7 |

The aim was half the time with p99 within 1.3 times calm. On the shared disk two runs of four met both. In one the rate stayed low,
and both were missed. In the last a few seconds had a p99 of 50 to 90 ms, and its host was short of processors.

That box is a poor judge. Its 29 nodes sync to one virtual disk, and its calm ranges from 6 to 23 ms. The new machines serve nothing, so they never slow down for a disk
that others share. But the controller has a limit of its own: it must see a slow request to yield, and after one stall it is back at the same rate in 4 s.
Rare long stalls thus pass, though they set the worst p99. Recovering more slowly after a stall is untried.

With disks in memory I expected the fastest rebuild, and got the slowest. The likely cause is that the calm is 3 ms there, so the four sources, with one core each,
feel even 16 MiB/s: the rate hardly left its floor, and p99 was already 1.1 to 1.3 times calm in the two quiet runs. The run at 34.5 s waited 66 s for its host's processors.
So the rule does yield where requests feel it, and half the time on such machines needs a cheaper byte, or more sources. A factor above 1.2 was not tried.

## Lagging voters

A node paced the snapshots of its own lagging voters at a tenth of what was *left* each second. That decays and never ends: 52 s for a queue that was to take 10.
It went unseen while 16 MiB/s were spare. The pace now goes by the queue's peak, and is added to the planner's, which used to replace it. With the change above, that case took 15 s.

## A standby that becomes a repair

It was cancelled and started again, to get its new place in both queues, and lost all that had arrived. One message now changes its class at the sender.
An older sender hangs up on that message, which gives the old behaviour without a new version of the protocol.
