# Importing and exporting RDB files

## Problem

Of 64 jobs tried with real libraries, every one lacked a way to bring its data in. The target was ten million keys at 100,000 a
second, in bounded memory, through a wave, from the files of Redis 6 to 8 and Valkey. Figures are single runs on 32 cores that other
work held at a load average of 40 to 50.

## A library, or our own codec

The plan was `github.com/hdt3213/rdb`. It could not be obtained where this was built, and no other RDB module was on offer. So the library
was neither read nor measured, and this is no verdict on it. Package `rdb` is about 1,000 lines, written from knowledge of the format and
checked against four real servers. A library that replaces it would have to:

- give one member at a time, since a key may have 128 MiB, and one past the limit may have gigabytes;
- trust no length, since `RESTORE` runs it inside a node on any client's bytes;
- know both dialects. Type 22 is a hash with expiring fields in Valkey and something else in Redis, and the two store those times differently.

The price is that each new type is ours to add, even to skip it, because no value says how long it is. Redis 8.8's arrays are
such a type today. Files from cluster mode were tried once, from Redis 8.8 and Valkey 9.

## The way in

| Option | Keys a second | |
|---|--:|---|
| `RESTORE` for each key, through a gateway | 21,000 | Measured with `MIGRATE`, 900 keys at a time on one connection. More connections would give more, but each key is a request, and none may pass 4 MiB |
| Convert to a backup, and restore that | not built | Needs a sort on disk, with room for a second copy |
| Build tables and install them | not built | Fastest in principle, but a second way to write that bypasses the log, and works only on an empty shard |
| Restore's own requests, from rounds of the file | 290,000 | Chosen. 34 s in all, of which 7 s is the check; 179 MB of memory. The writing ran near the default limit of 50 MB/s |

A file's keys are in the order of a hash table, so neighbours share no shard. A round gathers 32 MiB of weight, about 70,000 small keys,
groups them by shard, and writes the groups while the next round is read. A buffer for each shard would fill requests better, but its memory
grows with the shards, and no single place in the file would be "done". Rounds end at a barrier, so one number in the cluster says where to
resume. The costs are that a stalled shard holds up the rest, and that at 200,000 shards a request carries about one key. That case is not measured.

## Two passes

The checksum is at the end of the file, so a single pass would write a damaged file's keys before it knew. A stream near the end would also
stop a move half done, while the application is down. The first pass takes a fifth of the time and removes both. It also finds the keys past a
limit, which shows only at a key's last member, and its checksum names the file for resuming. The loss is that a pipe cannot be imported.

To resume, the import parses from the start and drops what is done. Seeking would need the reader's state saved, to gain at most that same fifth.

## Export

It writes only the plain encodings, uncompressed, which servers pack as they load. Whether any field expires decides the version in the header,
and is known only at the end. So the writer keeps the checksum under both headers and writes the header last. Always writing the newest
version would have shut out Redis, and every Valkey before 9, for the sake of a feature that few use.

The ten million keys came out in 30 s and 80 MB, with the digest that they had in Valkey. `DEBUG DIGEST` says whether a key expires but not when, so the tests compare the times too.

## Resuming a backup

A receipt beside each shard's file would double the uploads. Instead the manifest so far is written up to 100 times, which loses a hundredth of
the work. A resumed run writes to a directory of its own and points at the earlier files, so it cannot spoil a run that is still alive.

Resuming takes `--resume`. As a default it would let a nightly job adopt shards from a run that failed a week ago, when a backup promises every
write acknowledged before it began.

## Sound files that hold only a part

The base of an append-only log was recognized by its setting `aof-base`. That was a wrong guess for replicas: Valkey 9.1 renames the snapshot of a full sync to be the
base, so the setting is 0, and such a file was imported as whole with half of the keys missing. Its bytes are a true snapshot's, so the import now also goes by its name and by a
manifest beside it. Replaying the log was not built: it needs every command of the source server.

A forgotten shard's file is the same kind of fault. Newer servers list the slots that have keys, but not those that they own, and older ones list nothing. So the import works
out each key's slot, and refuses a range that is empty though it should have had keys in 100 slots. For random keys that happens by chance less than once in 10^30 imports.
Counted keys are not random under a CRC, so it judges only from 1,000 slots in use; nine forms of key in five steps, at every hundredth count up to 20,000, gave no false refusal.
The command now calls a file undamaged, which is all that a checksum shows.
