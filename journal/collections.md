# One collection for hashes, sets, sorted sets and lists

## Problem

Users needed sets, sorted sets, lists and fields that expire, and one change or a short range must not cost the whole. Three facts shaped it.
A request first runs on the event loop, where a lookup of one row can come from memory and a scan never can. Every changed row is logged on five
disks. And the first release's hashes must read unchanged.

## Order

Only the last option was built. The others were ruled out on paper, so they have no numbers.

| Option | Rank or index | Why not, or why |
|---|---|---|
| A row for each member, named by score or index | Scans up to the rank | The smallest writes. But `ZRANK`, `ZCOUNT` and `LIMIT` offsets cost the whole, `LINSERT` renumbers, every read is a scan that also has to go backwards, and a queue's head scans over its own tombstones |
| Those rows, and counts for ranges of them | A few rows and a scan | Two structures to keep in step, and still scans |
| A B+ tree in rows, with a count for each child | One row for each level | Chosen. Lookups only, in both directions, and one piece of code for lists, scores and fields' expiry times |

The price is bytes: a change logs a node of each level. `BenchmarkCollections` with `nodeBytes` changed, 500,000 members of 16 bytes.
Rows and bytes are exact; the machine was too busy to tell the times apart (6 to 41 µs).

| Node | `ZADD` of a new member | `ZRANGE` of 10 | `LPUSH` |
|---|---|---|---|
| 256 bytes | 11 rows read, 1,429 bytes logged | 10 rows | 5 rows, 603 bytes |
| 1 KiB, in use | 7 rows, 2,323 bytes | 5 rows | 4 rows, 1,334 bytes |
| 4 KiB | 5 rows, 6,692 bytes | 3 rows | 3 rows, 3,454 bytes |

Cold rows are read one after another, at a millisecond each on a cloud's disk, so halving them is worth 900 bytes; two fewer are not worth 4,400.
The root lies in the key's row, so up to 1 KiB a list or sorted set is one lookup, and a sorted set gets rows of scores only once it outgrows that.

`bench/wide` showed nothing that grows with size. By rows read, pops were the worst: they read their path, and then read it again to cut it.
Keeping the nodes took `ZPOPMIN` from 13 rows to 5, and `LPOP` from 7 to 4. `LTRIM` to a few elements, and removing every member, write what
stays and leave the rest to the sweep, as `DEL` does.

## Fields that expire

An expiry in each field's row would have meant rewriting an old hash at its first `HEXPIRE`, and reading every field for `HLEN`. Instead a hash
with such fields also has a sorted set of their times. The key's row has the first time, before which a read does nothing extra, and the last,
if every field has one, at which the key reads as absent. `HLEN` subtracts a rank. The sweep keeps the key's stamp, and `WATCH` compares the number
of live fields too, so `EXEC` fails for a field that expired after the `WATCH` and not for one that expired before.

## Databases

The number is not hashed, so `MOVE` stays within a shard and changes two rows. All of a tag's keys must sort before its members' rows, or a backup
would meet a moved hash's fields before their key, and the four classes below the members' were taken. So keys of databases 1 to 15 share the
scripts' class, behind a byte that starts no SHA-1. A command for another database is wrapped in `_in n`, which left the request header and the
gateway's batching alone, and costs database 0 nothing.

## An exact DBSIZE

An index by expiry time would make it cheap, and add a row to every `SET EX`, which is the main job. Instead a shard answers from its counts while
its earliest expiry is still to come, and otherwise reads its keys, which is what one pass of the sweep costs. That is why plain `INFO`, which
clients send as they connect, leaves the keyspace out.

## Cursors

Clients keep a cursor in a double or a signed long, and Lua and PHP print a double with 14 digits. So it is the top 46 bits of the hash, and a page
ends only where those change. Shards do not start at such places, so a page that ends with a shard first finishes that slot in the next.

## What the comparison with Valkey found

Error texts for fields were taken from a running Valkey 9.1 beforehand. After that it found one fault: `HSETEX` with a time in the past, on a field
that was absent, broke a `WATCH`. The rest were places where Valkey's small and large sorted sets disagree with each other: a negative `LIMIT`
offset, a score of `-0`, and how `ZSCAN` spells a score. We follow the small ones, and the comparison leaves those out.

## Not solved

A backup holds one whole list, or hash with expiring fields, in memory, since their rows are not in the order of their members. `COPY` and the
`STORE` commands are one write, so they stop at 24 MiB: a hash of 500,000 fields is too large to copy.
