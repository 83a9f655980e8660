# The space of sustained overwrites, and the cost of a restore

## Overwrites

At 25 to 34 MB a second over 2 GB of keys, the fullest disk held 2.8 times the data. The first guess was that garbage outran the merges. But the gauge showed 1.5 GB of it right after the first fill, before any overwrite.

That was the unused parts of shared files. A checkpoint's small tables share a file, which stays until the last has left. A tier's merge may leave one behind, and the merge that moves it was considered only when its shard had no other due.
Under steady writes a shard always has. Nor did those bytes count toward urgency, which rose so slowly that the pace matched the writes only at three times the allowed garbage.

| Change | Fullest disk, times the data |
|---|--:|
| Before | 2.59, 2.77 |
| Such a table moves beside its shard's other merges, the emptiest file first. Unused bytes count. Urgency rises twice as steeply | 1.71, 1.73, 1.81 |
| Full urgency at twice the allowed garbage | 1.68, 1.73 |

The first three changes were not measured apart. Each byte is written 4.0 times, where it was 3.9.

Punching holes in shared files would free the bytes without a merge. It needs a count of readers for each table, and a file system that can, and was not built.
Nothing slows writers for garbage alone. Where merges at full speed cannot keep up, the bound is still the one on tables' depth, and then the full disk.

## Restore and import

The target of 25 CPU-seconds a GB, over five replicas, is 0.6 µs for each row of 125 bytes on each. It was missed. A profile of all nodes in a restore of 6 million keys is flat:

| Work | Share |
|---|--:|
| The leader looks each key up first: in tables; in layers | 11%; 7% |
| The rest of evaluating | 11% |
| Sorting rows into layers, on every replica | 12% |
| Writing tables: checkpoints; merges | 8%; 9% |
| Frames and the log, mostly in the kernel | 14% |
| Collecting garbage | 4% |

Two changes use the fact that a backup's keys are in order: a layer appends without a search, and a lookup skips a table that ends below its key.
Together they took a restore from 112–116 to 96–109 in three alternate runs of `cold.py 1500000 loads`. An import, whose keys come in no order, stayed at 216–235. A third of its profile is looking keys up.

Only installing whole tables removes all those rows at once. That is a change of protocol: an entry that names a table which every voter must have fetched, with its stamps, counts, marks and the feed's records. It was not begun.
