# How keys are laid out in rows

The other collections, databases and shorter cursors came later: see [collections](collections.md).

## Problem

A leader replicates the rows that a command changed, to five disks. Most carts have a few fields and are read whole,
but some have thousands. A request also holds up its node's only thread, so no command may cost much more than it
names. And `WATCH` has to notice a key that was created and deleted again, with no state in the leader's memory,
because the leader may change between `WATCH` and `EXEC`.

## Hashes

`BenchmarkEvaluate` in `internal/redis/command`, with `inlineBytes` changed. Fields are about 19 bytes. The rows are in a
B-tree in memory, so this flatters a row per field: on disk its `HGETALL` opens an iterator, which was not measured.
The machine was busy; the bytes are exact, and the times good to about a third.

| Layout | `HGETALL`, 8 fields | `HSET`, 8 fields | `HSET`, 50 fields | `HSET`, 5,000 fields |
|---|---|---|---|---|
| One row for the hash | 1.1 µs | 157 bytes | 954 bytes | 103,907 bytes, 103 µs |
| A row for each field | 2.5 µs | 74 bytes | 75 bytes | 77 bytes, 1.4 µs |
| One row up to 1 KiB, then a row for each field | 1.3 µs | 157 bytes | 954 bytes | 77 bytes, 1.3 µs |

The third is in use. A typical cart is one lookup, and no `HSET` logs more than about 1 KiB beyond its arguments. A hash
never moves back, so one that hovers at the limit does not move on every write.

A field's row is named by an id and not by the key. `RENAME` of 5,000 fields then writes two rows, and a long key is not
repeated for each field. The id is the stamp of the write that moved the fields out, so anything that copies rows into
another shard must keep that shard's stamps above those it brings. `DEL` of more than 256 fields leaves one expired row
that owns them, and the ordinary sweep removes them in steps.

Within a hash, rows are sorted by a 32-bit hash of the field. Sorting by name would read better, but `HSCAN`'s cursor
must be a number, and a count of fields skips some when others are deleted.

## WATCH

Every key's row holds the stamp of the write that last changed it, and `EXEC` compares stamps. That leaves absent keys.

| Option | Why not, or why |
|---|---|
| Compare "absent" with "absent" | Misses a create followed by a delete |
| Keep a tombstone for each deleted key | Every `DEL` and expiry pays for a rare command |
| One "last delete" stamp for each shard | Aborts on other keys, and callers loop on a nil `EXEC` |
| `WATCH` stores an invisible row in the key's place | Chosen. Any write to the key replaces it, and only watchers pay: one write |

The row expires after 5 to 10 minutes. An `EXEC` later than that cannot know either way, so it gets an error and not nil.

## SCAN

A cursor is a hash, and all keys of a tag have the same one, so a page cannot end inside a tag. The first version took
further steps of `COUNT` keys until one happened to end between tags, which for a large tag is a round trip for each ten
keys. Now a step that starts inside a tag takes up to 1,000 keys and stops at its end.

## What the comparison with Valkey found

Written from knowledge of Redis, the commands differed from Valkey 9.1 in one place over 200 seeds, about 900,000
commands (besides a limit on client names): `GETEX` checks its expiry before it looks for the key.

Floats agreed because `INCRBYFLOAT` computes with a 64-bit
mantissa, like C's long double on x86; with float64, 0.1 + 0.2 would print differently.
