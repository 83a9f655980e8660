# Tables for each shard, in place of one database

## The problem

The first release kept all of a node's rows in one Pebble database. Three faults came of that, and all have one cause: a file held parts of many shards.

- A move read every row, sent it, and built a table from it. That table then landed above the others and was compacted down. A MB cost about 20 ms of CPU, and was written 3.9 times.
- Dropping a shard freed a quarter of its space or none, until some compaction passed by.
- So did deleting keys. With full disks, writes were still refused 60 s after half of the keys had been deleted.

## Options

`bench/layouts` (`6c4f87f`, since removed) gave each layout the same rows of 1 KiB, then overwrote rows at random in checkpoints that touch every shard, letting compaction
finish each time. Then it read at random and dropped every second shard. All had 32 MiB of cache, in the heap. One run each, on three processors of a virtual machine that
was heavily loaded: sizes and counts repeat, and times are good to about a third. Pebble's base level was scaled with the data.

500 shards of 100 KB, with 64 rows each a checkpoint:

| Layout | CPU a MB written | Bytes to disk for each | Files, of the rows | Get | Heap | Open files | Freed by dropping half | Could be sent as it is |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| One Pebble | 15 ms | 2.6 | 1.7 | 6.5 µs | 36 MiB | 19 | 0 | 0 |
| One Pebble, cut at shards' borders | 45 ms | 2.7 | 2.7 | 10 µs | 38 MiB | 518 | 50% | 100% |
| A Pebble for each shard | 56 ms | 1.4 | 1.7 | 28 µs | 252 MiB | 5,010 | 49% | 61% |
| **Tables for each shard** | 5.1 ms | 2.6 | 1.1 | 7.1 µs | 36 MiB | 22 | 20% | All |

24 shards of 40 MB, with 256 rows each a checkpoint:

| Layout | CPU a MB written | Bytes to disk for each | Files, of the rows | Get | Heap | Open files | Freed by dropping half | Could be sent as it is |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| One Pebble | 48 ms | 7.4 | 1.2 | 21 µs | 38 MiB | 57 | 4% | 11% |
| One Pebble, cut at shards' borders | 47 ms | 6.7 | 1.2 | 19 µs | 38 MiB | 81 | 51% | 83% |
| A Pebble for each shard | 54 ms | 10.4 | 1.1 | 21 µs | 45 MiB | 370 | 50% | 92% |
| **Tables for each shard** | 9.5 ms | 4.0 | 1.2 | 13 µs | 37 MiB | 144 | 51% | All |

**Cutting at borders** (`SpanPolicyFunc`) costs large shards nothing in writes, reads or memory. Small ones pay three times the CPU for a write and half as much again for a read, since
every compaction makes 500 files. It is a real contender, and lost on what stays hard:

- Only the bottom level can go as it is. The other sixth has to be parsed, and without the rows below it, which Pebble's iterators do not offer for local files.
- Garbage goes when Pebble's scores say so. On a full disk we need it gone now, from the shards that have most.
- An excision is an ingestion of its own, under Pebble's main lock.

**A Pebble for each shard** takes six goroutines, ten descriptors and 430 KB a shard, and a checkpoint is 500 ingestions.

**Tables for each shard** won. The store already did without Pebble's log and memtable, so what remained was a file format, a manifest and a policy for merging. The price is about 2,000 lines that we own,
in the layer that must not lose data. The tests that cut the power at every file operation, and that harm every file, came over unchanged in what they require.

The order of events should be said: the tables were built first, on arithmetic, because full disks needed them. The comparison came second, and could have sent us back.

## Decisions within it

| Question | Choice | Why |
|---|---|---|
| Pebble's `sstable` package, or our own format? | Our own; not measured apart | Its blocks are found from a footer, so a receiver would have to read the file again to check it. Ours carry their length, and are checked as they pass. Its way to a cache is not public, either |
| A file for each shard and checkpoint? | Only from 1 MiB | 500 syncs a checkpoint otherwise. Small tables share a file, which is cleaned when half is unused. That is why dropping small shards frees only 20% at once |
| Levels or tiers? | Tiers, by a factor of six | A checkpoint brings a 40 MB shard about 64 KB. Merging that into a level costs tens of times its size |
| When to merge a shard whole? | When garbage passes a quarter of its rows | The replica already counts its live bytes, so garbage is known exactly, without sampling. Half would save writes, but garbage travels with every move, and links are what a wave lacks |
| What does a move send? | Every table, then the rows in memory | Nothing waits for a compaction, and all comes from one log index. Backups get the same stream and merge it themselves |
| Ten tables a shard, for a hash's scan? | The filter has each key's first nine bytes too | Without that a scan reads a block in every table. With it, a test holds lookups under 1.25 reads |

## A move

`BenchmarkMove`, with both ends in one process over TLS at full speed, two runs on one processor of the same loaded machine:

| CPU | A plain file, synced | A shard, checked at both ends, installed and dropped |
|---|--:|--:|
| 40 MB | 1.85 ms a MB | 2.3 ms a MB |
| 266 KB | 1.4 to 1.5 ms | 2.6 to 2.8 ms |

In a cluster (`bench/move`, 15 replicas of 40 MB) each byte is written 1.14 to 1.16 times, and the source is down to its log within 10 s. **The CPU there is 7.6 to 13 ms a MB, against a target of 2.5.**

A whole move of 264 KB, with its changes of membership, took 17.8 ms in one run of `move-small`, against a target of 5.

## Peak writes

Six nodes of each build ran side by side, so that they met the same load from other work, which was two to four times the machine's cores. The builds differ in more than the store.

| Writes a second, in two runs | First release | With tables |
|---|--:|--:|
| 200,000 keys, skewed, 15 s | 49,100 and 36,900 | 47,700 and 49,300 |
| `bench/long-writes` with 256 MiB, 40 s | 14,100 and 17,800 | 17,100 and 17,600 |

One earlier pair of long writes, run in turn as the load rose, gave 27,000 and 24,500. No difference shows through that noise.

## Wrong guesses

- **That parsing was the cost of a move.** It was, at full speed. Paced, a copy goes in chunks of about 70 KB, and each wakes a timer, the sender, the receiver and Go's monitor thread. That made 150 task
  switches a MB, as many as in the first release, at some 50 µs each on that machine. Cipher, checksums and copying were a sixth of the profile. What is left to gain is in the size of a chunk, which trades against latency.
- **That one system call for a chunk's TLS records would matter much.** With reading 512 KiB at a time it gave 13.3 to 11.6 ms a MB, in two runs side by side (`7d4c684`).
