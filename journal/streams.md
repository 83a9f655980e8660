# A stream is one counted tree

BullMQ, RQ and outboxes need streams. A stream has five ordered sets: entries, groups, each group's consumers and pending entries, and each consumer's pending ids.
Commands count their ranges, read them from either end, and cut off millions at once.

| Design | Verdict |
|---|---|
| A row for each entry and pending entry | Not built. It would write least. But rows cannot be scanned backward or counted, and a queue leaves its deletions just where the next scan starts |
| A tree for each set | Not built. A key's row has room for one root, and copying, sweeping and fetching across shards all know only that one |
| **All in the tree that lists use, under prefixes** | Chosen. Each of those worked unchanged, and a count is two searches. Its price: a group's small record lies as deep as the entries do, so a job rewrites about seven paths |

Groups and consumers are numbered, so that long names stay out of the keys. Ids are dates, and every other time is stored as running time.
A full stream must still be worked off, and that adds pending entries. So `XADD` stops at the usual limits, and groups have room beyond them.

## What the comparison with Valkey taught

- `lag` and `entries-read` go by different rules after a trim. Two guesses at them were wrong.
- `XREAD` with `+` finds nothing in Valkey 9.1 once the newest entry has been deleted. We give the last that is left.
- `~` stops where a server's packing does. Here it takes whole runs of up to 100 entries or about 4 KB, so it is compared only where it takes all or nothing.
- A packed item of exactly 16,383 bytes has a trailer of three bytes in Redis 6.2 and 7.2, and of two in Valkey 9.1 and Redis 8.8. Valkey crashed on Redis 6.2's own file, and Redis 7.2 on ours. No spelling suits both, so we write the newer.

## Size

One stream took 2,000,000 entries, all pending for nine consumers, on six real nodes of a busy machine, once.
`XPENDING` took 2 ms, `XAUTOCLAIM` of 100 from the middle 10 ms, and `XGROUP DELCONSUMER` of 400,000 a second.
A backup took 12 s, an export 13 s and a restore 41 s. Valkey, loading the export, and the restored cluster gave the same counts, and the same first 3,000 of every list.
`COPY` and `DUMP` refuse a key of that size, as they do for other types.

## Making the tree cheaper

Writes to a long key were the first gap to show. Half of a command's time went on decoding the nodes of its path into fresh memory, and a fifth on encoding them again.
`BenchmarkJob` takes one job through a queue of 200,000. Microseconds in three runs, with each change added to those above:

| Change | List | Sorted set | Stream | KB allocated |
|---|--:|--:|--:|--:|
| None | 47–55 | 39–67 | 87–94 | 62, 23, 72 |
| Decoded nodes are lent for one command | 27–38 | 31–45 | 62–72 | 6, 11, 18 |
| A tighter decoder, and unchanged items copied in runs | 25–30 | 39–47 | 47–54 | The same |
| A split at the end leaves a full node | 18–23 | 31–47 | 49–62 | 4, 7, 17 |

Sorted sets gained no time beyond the noise. The last change was kept only for lists and streams, whose rows it halves: it made a sorted set larger after a restore than before.
What is left is flat: a quarter is the layers of rows, and a fifth decoding. To go much further, a stream's hot ends would have to leave the tree.

## Beside Valkey

Three runs in turn of `bench/streams -large 200000 -for 0.6s`, with 64 callers on one key. Valkey 9.1 has `appendfsync always`.
spotkv's nine nodes, its gateway and the load share the same eight cores, on a host whose disk was busy. Thousands a second:

| Work | Key's size | Valkey | Before those changes | After |
|---|--:|--:|--:|--:|
| `XADD` in pipelines | To 200,000 | 122–211 | 29–37 | 46–60 |
| `XADD` | 2,000 | 35–54 | 19–36 | 20–29 |
| | 200,000 | 41–54 | 22–34 | 21–26 |
| `XADD`, `XREADGROUP` and `XACK` of one job | 2,000 | 8.7–15 | 5.0–7.3 | 4.9–6.9 |
| | 200,000 | 11–14 | 4.5–6.1 | 5.4–5.9 |
| `XRANGE` of 100 | 200,000 | 18–20 | 10–15 | 11–16 |
| `XAUTOCLAIM` of 10, anywhere | 200,000 | 6.7–7.5 | 2.3–2.4 | 1.8–2.9 |
| `XPENDING`, with 128 consumers | 200,000 | 32–37 | 2.4–3.7 | 2.8–3.9 |
| `GEOSEARCH` for 10 | 2,000 | 48–62 | 20–33 | 18–32 |
| | 200,000 | 24–30 | 14–17 | 12–27 |
| `GEOADD` that moves a place | 2,000 | 32–71 | 11–21 | 10–19 |
| | 200,000 | 20–32 | 3.2–3.8 | 3.8–4.1 |

So the guess that the tree limits single writes was wrong: only pipelines gained beyond the noise.
Two gaps stay. `XPENDING` searches twice for each consumer; a stored count would make every `XACK` write one more path.
And a move in a large sorted set rewrites two paths at random, as `ZADD` always has. That one was not profiled.
