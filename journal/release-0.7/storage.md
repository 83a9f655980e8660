# Storage

A node keeps one log for all its shards, and a short stack of tables for each. Changes are saved once they are in the log. A checkpoint
turns them into tables and lets the log go. No table has rows of two shards, so dropping a replica deletes files and rewrites nothing.

## The data directory

| Path under `--dir` | Holds |
|---|---|
| `LOCK` | Keeps a second node out |
| `replicas/FORMAT` | The format's version, with a checksum |
| `replicas/log/` | Log segments of 1 MiB or more |
| `replicas/MANIFEST` | The node's identity, where the log starts, and each shard's state and tables |
| `replicas/tables/` | Files of tables. One that the manifest does not name is deleted at start |
| `replicas/reserve` | 64 MiB that are kept for deleting a replica or keys from a full disk. It is taken once less than 512 MiB is free, or the node has that much in rows |
| `spool/` | Log entries that a lagging replica still needs; emptied at each start |
| `replicas.aside/` | The data that was last set aside. Data without a table never replaces it, and goes to `later/` within it. Safe to delete once every shard is healthy |

An idle node takes about 3 MB. A copy of the directory is not a backup: taken from a running node it opens as an older
state or as damaged, and either way the node catches up from its peers before it counts.

## Versions

| Directory's format | Holds | Opened by |
|---|---|---|
| 1 | All rows in a Pebble database | The first release. Later ones migrate it |
| 2 | Tables of format 1, with whole keys | The second release and later |
| 3 | Also tables of format 2, which share prefixes | This release |

A new directory is in format 2, and becomes 3 once the cluster's format is 2. Older tables stay until a merge rewrites them.
A node refuses to start on a later format, or on any field or row that passes its checksum and that it does not know. It never takes those for damage.

A node migrates format 1 to 3 when it starts, before it serves. It rewrites the rows a shard or 4 MiB at a time and cuts each step out of the database, so the disk need not hold both.
First comes a dry run, which `spotkv precheck` also runs alone. It reads every row, and works out the most space that any step will need. If there is less than that and 16 MiB,
the node exits with the figure, and the first release still opens the directory. After the dry run that release refuses it, and a node that is killed goes on at the next start.

## The log

The log is a series of batches, each written in one piece and synced. Numbers are little-endian.

| Bytes | Field |
|---|---|
| 8 | The directory's random salt |
| 8 | Batch number, rising by one |
| 4 | The segment in which the log goes on, or zero |
| 4 | Length of the records |
| 4 | CRC-32C of the records |
| 4 | CRC-32C of the 28 bytes above |
| | The bytes `80 00`, and then the records |

A record has a shard, life, term, vote, commit and previous term, in a form that can gain fields (`codec.Record`). Then come the count of its
entries, the first one's index, and each one's term, type and data.

Segments are filled with zeros ahead of use and reused after a checkpoint, so their names imply no order. On Linux they
are written with direct, asynchronous I/O that includes the sync (`RWF_DSYNC`). Where the kernel declines a write, or ignores
that flag as gVisor does, the node uses `pwrite` and `fdatasync`, at more cost in CPU. XFS declines most unless it is mounted
`lazytime`, and overlayfs all, so prefer ext4. `spotkv_node_log_blocking_writes_total` counts them. The tests that cut the power at every file
operation cover both ways, the first against a model of the kernel.

## Tables

A table is sorted rows and deletions, and never changes. It is a series of parts, each some blocks of rows and then a block with their index.

| Piece | Bytes |
|---|---|
| Block | The content's length in 4, the content, and a CRC-32C of both in 4. Up to 256 rows and 8 KiB, unless it has one larger row |
| Row | Three varints: the bytes that its key shares with the row before in the block, the bytes of the rest, and one more than the value's length or zero for a deletion. Then that rest and the value. Format 1 lacks the first, and shares nothing |
| Index | The count of blocks in 4; for each, its end and its lower bound's end in 4 each; the bounds; a Bloom filter. About 4 KiB |

The filter has every key, and the first 9 bytes of each, which all rows of a tag share. So reading a key or a hash takes about one block from the disk however many
tables the shard has. Indexes enter the cache as they are written, and outlast rows in it. They take about 0.5% of the data with rows of 1 KiB.

A bound is the shortest key that parts two blocks, and the manifest has each part's first. Format 2 cuts bounds at 128 bytes. Among keys that agree for longer,
a lookup searches by the blocks' first keys, and so reads several.

A table of 1 MiB or more has its own file. The smaller ones of a checkpoint share one, and a replica that arrives is one file. Every file stays open.

## The manifest

The manifest is batches like the log's, each with one edit in CBOR. Every checkpoint, install, drop and merge syncs its files and then appends one edit, and
installs and drops that wait together share one. It is written anew at each start, and when it has grown eightfold.

Its *position* is its salt plus its last batch's number, which a rewrite keeps. The first batch of the log after an edit begins with a record of that position,
so the log holds no promise that rests on an edit without naming it.

A drop waits up to 1 s for others, unless less than 512 MiB is free or it is the node's last. A replica that a crash brings back is removed again.

## Moves

A replica moves as a [snapshot](snapshots.md): a header with its state, its tables as they are, and the rows since its last checkpoint, all as of one log index. The receiver writes them to
one file, in which they stay, and starts writeback every 256 KiB. It syncs the file and the manifest before the replica answers anyone.
A receiver whose directory is still in format 2 gets [the rows of newer tables](protocol.md#versions) instead.

Both ends check every block. A bad one ends the transfer, and the source [is mended](#damaged-rows) if the fault is on its disk.

## The sweep

An expired key or field reads as missing at once, and so does a deleted collection. The shard's leader then deletes its rows through the log, in steps of 512.
A collection of up to 256 rows and 1 MiB goes with its key. A larger one joins a queue in its shard, which a new leader takes over. Expired keys and
fields are found by a pass over the shard's keys, and so are collections that were deleted before the cluster's format was 2.
A new leader's first pass starts at a random hash. From format 4, a pass within a large tag logs its place once a second, and the next leader goes on from there.

From cluster format 3, a range of over 4,000 members of a list or sorted set is *detached*: the nodes within it leave the order unread (`command/detached.go`). The same pass
finds that key, and deletes those nodes and their members' scores, 128 scores a step. Until then they count in the key's size, and a lookup of a score also reads a leaf of the order.

While a shard may hold such garbage, each byte that it grows by is a *debt*. The sweep pays for one by passing or deleting four bytes of keys, or by deleting one from the queue.
So a pass ends before the shard has grown by about a third and the debt's limit, at any rate of writes.

| A shard with | A node takes a step for such shards |
|---|---|
| Nothing expired or queued | Never |
| Something expired | Every 400 ms, with 5 s between a shard's passes |
| Garbage at hand, much found in its last step, or a full machine | Every 5 ms |
| A debt over its allowance: a checkpoint's size, divided by the node's replicas or by 16 if they are fewer | At once, up to four at a time, and twice as large |
| A debt of a checkpoint's size, which is a 32nd of `--memory-mb` up to 64 MiB | The same, and writes that add bytes go back to the gateway to be tried again. Those that add over 16 KiB do from half of that, as does any [large write that is tried again](protocol.md#large-messages) |

Deleted rows leave the disk by a checkpoint and a merge. Freeing a checkpoint's size brings one on, and so do scans that keep passing the deletions.

## Compaction

Two workers merge adjacent tables of one shard. One takes merges of up to 4 MiB, so that those never wait behind a large one.

| A merge is due when | It takes |
|---|---|
| Some tables together are 6 times their largest. That ratio is the shard's depth | Those tables |
| Overwritten and deleted rows pass a quarter of the shard's data | All its tables |
| Scans have passed its deletions for 4 times the shard's size, and 16 MiB at least | All its tables |
| Half of a shared file is unused and it has lost no table for 3 s, or it held a replica that was mended | The tables left in that file |

A disk's *room* is its free space less its largest replica, which a merge takes again for a moment. What merges under way have written counts as free.

| As the room goes | |
|---|---|
| Garbage may take only half of it, beyond 512 MiB and a 32nd of the data | The quarter above falls as far as a 64th, and the half to a 32nd |
| It is under 512 MiB | Merges that free space speed up, and have no limit from 128 MiB down |
| The unused parts of shared files pass a quarter of it | The sparsest files are emptied first, and merges that would free less than they write wait |

| Backlog | What happens |
|---|---|
| None | Compaction takes [what is spare](snapshots.md#the-scheduler), and at least 2 MiB/s, so that the log's syncs do not wait behind it |
| Each step of depth beyond 6, or each half of the allowed garbage beyond that | That least rate grows 2.5 times. After five such steps it has no limit |
| Depth 14 | The node's leaders take at most 128 MiB/s of writes, falling to 22 at depth 18, 7 at 24 and 1.3 at 48. Writes queue in order, and one that has waited 200 ms goes back to the gateway to be tried again |
| Depth 48 | Checkpoints wait for compaction |

Writes are slowed in the same way when checkpoints fall behind, once the log that awaits them fills half of its [memory](memory.md). The lowest rate holds.

## A full machine

A machine is `full` when its replicas reach 15/16 of `--capacity-mb`, or its disk's [room](#compaction) is down to a 32nd of its data, for garbage, and a reserve
of three checkpoints (64 MiB at least, 96 by default). It tells its cell at once. The reserve is for the writes that are under way, and with under 4 GiB of room a node's leaders slow down so that there are few.

| On a shard with a replica there, other than a [standby](replication.md#standbys), which is dropped | |
|---|---|
| A write that would add bytes | Gets `NOTAPPLIED` at once |
| Reads, deletes, pops, trims and removals of members, expiry, setting a key's lifetime, and overwrites that are no larger | Go on. [The sweep](#the-sweep) frees up to 100,000 rows a second on each leading node |
| Backups, and snapshots to other machines | Go on |
| The planner | Moves enough replicas away as it would repair them, in about 10 s a round, to on-demand machines if no spot machine has room. It counts the full ones in machines wanted |

Overwrites take space until a merge frees it. If they outrun merges, or another program takes space, until a third of the reserve is left, the machine's shards take only
removals: a write that stores more than it frees gets `NOTAPPLIED`, and so does a new lifetime. That keeps the room to delete and to merge. The node logs `only_removals=true`,
and it ends once half the reserve is back. A leader of an earlier release does not heed it.

Writes return by themselves once keys are deleted or expire, the disk grows, or new machines have taken replicas. Moves to a machine stop a little before it would be full.

If another program takes the reserve too, the machine is `ailing`. Its shards then take all writes without it, as long as three pools can store them, and replace it.
If a shard has fewer, counting out voters that have been silent for 5 s, its ailing voters give up their file `replicas/reserve`, and are then only full, until its other voters have room again. Should that space be used up too, the shard serves reads and takes no write, not even `DEL`, until some is freed.

## Processors

A node uses up to 8 processors and a gateway all of them, or `GOMAXPROCS` if that is fewer. Each runs on just one while it needs under
80% of it and has no checkpoint or compaction under way. That halves the CPU that a request takes at light load. Each change stops the
process for a moment, and Go no longer follows a container's CPU limit; `--fixed-processors` turns it off.

Checkpoints and merges let requests go first after every 64 KiB that they write, also on a machine with one processor. A checkpoint's work on the
node's own thread is spread over steps, a few replicas in each.

## Faults

| Fault | What the node does |
|---|---|
| The last batch is torn | Drops it: it was never acknowledged |
| An earlier batch is bad, or a segment is missing or short | Keeps the log before the damage, and its replicas catch up from peers |
| The manifest lacks an edit that the log names | The same: all its replicas are [blank](replication.md#admission) until they have caught up |
| A table is bad or missing, or a read of it fails | [Mends that one replica](#damaged-rows) |
| A read fails at the start | Tries again for 3 s. If `FORMAT` cannot be read from the disk either, or no block of a log segment can, it exits and leaves the data as it is |
| A sector of the log stays unreadable | Goes on with the rest, and keeps the segment as `.unread`, which is safe to delete once every shard is healthy. The log counts as damaged if later batches could lie there |
| The directory, or a file of it, is deleted while the node runs | Acknowledges nothing that it wrote to such a file, and exits. Other files are missed within 5 s, and a table costs only its replica |
| The manifest is bad or missing, at the start | Moves the data to `replicas.aside`, and joins as a new node |
| The disk has no space at all | Waits, trying again every 100 ms. Snapshots that are arriving fail. To delete a replica it gives up its file `replicas/reserve` |
| Under a tenth of the inodes or file descriptors are left, and under 10,000 | Logs `running out of`, and sets `spotkv_node_resource_low` |
| At most a hundredth are left, and at most 100 | Is `ailing` until they are no longer low, so its shards go on without it and replace it |
| A write fails for want of either, of a quota, or on a read-only file system | Waits as for space, and is `ailing` until 2 s after |
| A single read, or a single write to the log, takes over 1 s | Is `ailing` until it returns. A request or a queue that takes as long in many calls does not count |
| The file system is frozen, as for a snapshot | May stop altogether until it thaws. Its cell then takes it for silent, not ailing |
| A sync or any other write fails | Exits with the error |

A flipped bit in the very last batch of the log looks like a torn write, and so like an older disk. It
is covered as any old disk is: without [proof](replication.md#resuming) that its disk is current, a replica counts in no quorum until a leader has admitted it.

## Damaged rows

Every block is checked whenever it comes from the disk. A scrub also reads all tables, at up to 1 MiB/s and behind all other background work, and rests 30 s
between passes. 20 GB take about six hours. It reads through the kernel's cache, and leaves out the log and the manifest.

| A replica with a bad block | |
|---|---|
| Is logged as `a replica is damaged`, and counted in `spotkv_node_damaged_replicas_total` | The node's other replicas go on |
| Turns away a request that needs the block | The gateway tries elsewhere, and gives `NOTAPPLIED` if no replica can answer |
| Goes on voting and storing writes, and hands over if it leads | Its log is sound. Its tables are no longer merged |
| Is mended in place, and logged as `mended a damaged replica` | It finds the spans that it cannot read, fetches those rows from the other replicas, of each what that can read, and writes its tables again. It stays a voter |
| Is kept as it is if no replica can give some of those rows | It logs `could not mend`, and tries again within a minute |
| Is kept as it is while its disk has less free space than its size | The machine is then [full](#a-full-machine), so replicas move away until there is room |
| Makes its shard `degraded`, if it votes | The status names the machine |

So a shard heals even if every replica is damaged, as long as each row is sound in one. A node mends one replica at a time, at about 80 MiB/s at least.
A source of an earlier release must be sound in all that it is asked for.

A damaged replica cannot be copied whole. If the same rows are bad in every replica, or in every one that is up to date, recover
with their nodes stopped, and restore a backup.

## Figures

`go test ./internal/driver/store -run '^$' -bench .`, one run on a busy AMD EPYC virtual machine with ext4, rows of 1 KiB:

| Work | Result |
|---|---|
| Checkpoints of 32 MiB back to back, 2 GB over 500 MB of rows | Each byte written 2.0 times, leaving 9 tables a shard |
| Get right after them, from the cache / over all rows | 4.0 µs / 14 µs |
| The same once compacted | 1.7 µs / 8.4 µs |
| Send a shard of 40 MB over TLS at full speed, install and drop it (`-cpu 1`) | 2.3 ms of CPU a MB, against 1.85 for a plain file |
| The same with 266 KB | 2.7 ms, against 1.45 |

`go test ./internal/driver/table -run '^$' -bench Read -cpu 1`, the best of 12 runs on the same kind of machine, with all blocks cached:

| Rows | Table format | Stored bytes a row | Get | Scan of a tag |
|---|--:|--:|--:|--:|
| Hashes of 1,000 counters | 1 | 33.3 | 2.2 µs | 19 µs |
| | 2 | 11.7 | 1.8 µs | 22 µs |
| Strings of 1,000 bytes | 1 | 1,021 | 1.1 µs | 1.1 µs |
| | 2 | 1,021 | 1.2 µs | 1.1 µs |
