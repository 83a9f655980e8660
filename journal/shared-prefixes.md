# Tables that share key prefixes

## The problem

A member's row starts with 22 bytes that name its tag and its collection, and tables stored them in every row. Pebble had stored them once. So the migration of 10 million
small counters, 126 MB in Pebble, outgrew disks that were two thirds used. It did so after the format had risen, and then neither release would start. Every move of such
a shard carried the same waste.

A second fault was near it. A block's bound is the shortest key that parts it from the block before. With long keys that differ only at their ends, that is the whole key, and
one bound fills an index. The manifest has a bound for each index: 3.0 MB for a table of 7.9 MB with keys of 5,000 bytes, and 11.9 MB of 29 MB with 20,000.

## The layout

A row now says how much of its key it shares with the row before. A block's first row shares nothing, so each block still reads alone.

Blocks are searched from their start, and 8 KiB would now hold over 700 small rows in place of 250. Restart points within a block would allow a binary search, at the price
of an array and a whole key for each. I took two simpler things, and did not measure restart points: a block ends at 256 rows, and a search builds no keys. It keeps
the count of bytes in which the last row agreed with the wanted key, and passes any row that shares more than that without looking at it.

Best of 12 runs of `BenchmarkRead` on a heavily loaded machine, all cached. Single runs differed by up to twice.

| | Before | Whole keys, read by the new code | Shared prefixes |
|---|--:|--:|--:|
| Stored bytes for a counter in a hash | 33.3 | 33.3 | 11.7 |
| Get of one | 1.6 µs | 2.2 µs | 1.8 µs |
| Scan of 1,000 | 14 µs | 19 µs | 22 µs |
| Get of a string of 1,000 bytes | 1.2 µs | 1.1 µs | 1.2 µs |
| Scan of its tag | 0.7 µs | 1.1 µs | 1.1 µs |

So a scan pays 8 ns a row for tables, moves and caches that are 2.85 times smaller. The 126 MB became 112. A special case for rows whose lengths take a byte each
gained under a tenth, and is gone.

A scanned key now lives in a buffer that the next row reuses. The contract always said so, but cached blocks had hidden any breach. Builds with invariants now spoil each key after its visit.

The merge policy counted garbage in whole keys and took it from the tables' size, which could now go below zero. A merge is now expected to need at least its live rows.

## Long keys

| Option | Why not |
|---|---|
| End a part only once it is much larger than its bound | The manifest shrinks, but an index grows to megabytes, beyond what the cache keeps |
| Share prefixes among the bounds | Many small families of long keys defeat it, and layouts in memory stay whole |
| **Cut bounds at 128 bytes** | Chosen. Where a cut bound cannot decide, the search reads that block's first key. Only such keys pay |

The layouts above are now under a thousandth of their tables.

## Who may hold the new tables

The release before cannot read them, tables move as they are, and a fleet is mixed during an upgrade. The rule is that a directory holds only tables that its own format allows,
and that format rises with the cluster's. The migration is the exception, since without sharing it would not fit.

That exception leaks. A migrated fleet is at the old cluster format for its first seconds, or for as long as a machine is silent. And the older `spotkv backup` takes snapshots too.

| Option | Why not |
|---|---|
| A receiver raises its format when new tables arrive | An older receiver cannot, and one migrated node would end the way back for its peers |
| The sender refuses | A node or a backup of the older release could never fill |
| **The receiver names its format, and the sender falls back to rows** | Chosen. A snapshot already had a form for rows that are in no table. The header counts them, so the sender reads twice |

## The space that a migration needs

Comparing free space with the database's size is wrong both ways. The disk never holds both in full, but a file of Pebble's is free only when every shard in it has been cut out. So
the dry run writes every table to nowhere, and replays the cuts against the files' key ranges. It always runs, since it also finds a bad row before the point of no return. It took 1.1 s of CPU for the 126 MB.

I first kept the steps of 32 MiB. Those rows then needed 57 MiB free, and a fleet that the earlier release had left with full disks stayed stuck. With steps of 4 MiB they migrated
with 41 MiB free, and the stuck fleet finished.

One node that declines is safe, but a fleet in which some have migrated and others cannot is again between two releases. So `spotkv precheck` runs the dry run on every node before any starts.
