# One `SORT` crashed nodes, or held a worker for a minute

**Found by** two model testers, of the guards and of the gateway.

**How it showed.** It had three faces, each with one command that is within the limits on input.

| Command | Effect | Script |
|---|---|---|
| `SORT … GET # GET # … STORE`, 3,000 times on an element of 1 MiB | The leader built 3 GB. Two to five of six nodes died | `sort_store_crashes_every_leader` |
| `SORT_RO … BY` a pattern of 4 MB, on 100,000 elements | The node's one large worker was busy for over half a minute | `sort_pattern_unmetered`, `sort_pattern_holds_large_lane` |
| `SORT_RO … BY` a pattern of 16,000 bytes, whose keys lie in every shard | A node of 256 MiB took 440, and the error named the reply's limit | `sort_across_shards_passes_memory` |

**Cause.** The limits were kept by each command, and the shared code under them counted only a part of what it made.

- A new item of a list counted as 112 bytes, whatever its length. Its row was made at the commit, which never looked at the limits.
- Reading, writing or deleting a row counted its value, and not its key.
- A run on an image kept three copies of each missed key's name, uncounted, and then put all the names in its reply.
- `SORT` cut its pattern anew for each element.

**Fix.** An item of a list or stream counts with its bytes from its insertion, and a flush stops at the first limit. A row's key counts as work.
An image's misses count as memory, and a run reports only as many as could fit in an image. `SORT` cuts each pattern once.

**A wrong guess.** Counting the bytes of a sorted set's items too counted each name twice, since its score's row is written at once. `TestLargeCommands` then met the limit on memory before that on rows. So those items count only by that row.

**Cost.** A key of 16 KiB counts as 33 rows of work. Its memory already stopped a request sooner than that does.

**Tests.** `TestRareCommandsKeepToTheirLimits` allocated 1,198 and 907 MiB without the fix. `TestEveryCommandKeepsToItsLimits` spells every command that has keys from its syntax in the table, so a new command is covered without a line of its own.
It caps the bytes that a request allocates and reads. With `-meter-seeds 3` it found the third face by itself, and the feed's copies of a key in `HEXPIREAT` and `XDEL`.
With 30 seeds it found one more. `XCLAIM` of one id, many times, built and compared a consumer's name of 16 KiB for each, uncounted: 71 MiB in a light lane. A stream's names and values now count where they are looked up or put.

Steps that neither allocate nor read, as in the second face, show only in time. `-meter-slow 80ms` logs those, and judges nothing.
A loop of 100,000 calls in a script was played once for every command, with three seeds. None took over 2.5 s, or allocated over 1.1 GB in all, and that as garbage: a script that catches a limit's error goes on until its own limit on steps.
