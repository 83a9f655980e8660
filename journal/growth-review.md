# A test of splits and added cells

A model-made review, by a tester who wrote none of that code. It tried to lose, double or stale a key across a split or a move to a new cell.
All ran on real processes: 5 to 18 nodes, shards that split at 0.03 to 0.3 MB, and cells of six. The host was overloaded, so latency was not judged. Most stories ran once.

## Found

| Find | Kind |
|---|---|
| [A wave with notice lost a cell's shards beside idle machines](bugs/notice-beside-a-small-cell.md) | Lost data |
| [`recover` failed, or threw rows away, when its survivors had missed splits](bugs/recover-after-missed-splits.md) | Stuck, and a needless loss |
| A cell that was drained left the cluster unhealthy for good (test/faults/placement/emptied_cell.py) | Stuck |

No story gave a wrong answer, or lost a key in a split itself.

## Held

*Features* below are clients that repeat each request until it is answered: tokens, transactions across tags, a queue, a stream, blocked readers, subscribers, lifetimes of keys and fields, `SCAN` from gateway to gateway, `KEYS`, `DBSIZE` and flushes.

| Story | Result |
|---|---|
| `history.py` with the Go client and the features, each fault aimed at a split or handover: kills, pauses, cuts, old disks, waves and dying gateways. Four runs, two with the gateways' secret and three with added cells | No promise broken. In two runs the tester flushed the database that the record lists, so their listings prove nothing |
| `cross_history.py`, from 2 shards to 87 | No promise broken |
| `power_cuts.py`, from 2 shards to 209 | 14,644 confirmed writes outlasted 98 cuts of a disk |
| Large collections, values and flushes beside Valkey, from 1 shard to 254, with kills and a new cell | 4,418 replies the same. Each of 7,060 expiries was announced once |
| Twelve incremental backups while two cells were added, with kills | Each restored whole into a cluster of another shape |
| Cells cut apart or killed in a handover; `SIGTERM` for all in one | Features right, and every key read back |
| Notice for the new cell, for the old one, and for all spot machines, also with the anchor on a disk from before most splits | The same |
| Nodes upgraded from 0.7, then `growth on` | Features right, without an error |
| Gateways of 0.7 on that cluster, and amid transfers as splits began | Only errors: no nil, short count or half transfer |
| `recover` after a whole cell was lost, after all spot machines were, and from disks older than the splits | Gateways that had run throughout agreed with new ones. From anchors every key came back |
| A cell that `recover` had given up woke, with a gateway on its side | No old value was read once the cut had healed |

## Left as it is

- A gateway of 0.7 says of a shard that has split that it "has no leader", which does not point to the upgrade.
- A member that catches up by snapshots gives up its old rows of a child before it has the new ones. Two such survivors had lost 29 and 40 of 100 old keys when the rest of the cluster went, and `recover` said so.
- While no shard has a leader, a new planner counts only the founding shards.
- Freezing an anchor never made it miss a split, in three runs. Old disks and the simulation stood in for that.
