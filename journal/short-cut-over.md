# A short cut-over from Redis

## The problem

A cut-over [compares every key while writes are stopped](bugs/cut-over-without-proof.md), since it must not trust the stream or the events that it checks. That took 18 s for 600 MB, and would take 100 minutes for 200 GB.

## Options

| Which keys are compared behind the fence | Verdict |
|---|---|
| Those that the follower has written since | It trusts the stream. A script with `redis.set_repl`, or a write without an event, goes unseen |
| Those in ranges whose digests differ, by a script or `DEBUG DIGEST` | The source still reads every key, and stands still meanwhile |
| Those with a low `OBJECT IDLETIME` | It needs a pass over all keys, and reads reset it |
| **Those that `CLIENT TRACKING BCAST` names** | Chosen. It is the hook behind `WATCH`, and is apart from both replication and events |

## The argument

Tracking begins, and the cluster catches up, before the first key is compared. Each later pass takes the names so far, waits until the cluster has those writes, and compares them in every database in use.
So a key that was found equal is either named again, or has not changed on the source. The follower changes only keys that the source's commands name, unless it copies all anew, which the plan shows.

Whatever breaks that fails the cut-over, and the source takes writes again: a flush, `SWAPDB`, a lost connection, a new copy, or over 512 MiB of names. To compare everything then would be an outage of hours that nobody had asked for.
A source that refuses tracking from the start gets the full comparison, and is told so first.

A master does not name a stream when only its groups change, so every stream is compared behind the fence. Very large keys are compared in pages beforehand, and again only if they are named.
A model tester ran about 100 forms of write on Valkey 9.1 and Redis 6.2, 7.2 and 8.8, and compared `DUMP` with the names. Two more changes have none: `PFDEBUG TODENSE`, and the zeros with which a failed `BITFIELD … OVERFLOW FAIL` pads a string. The second is a difference that the full comparison would have named, and is [now watched for](bugs/padded-string-goes-unseen.md).

## Figures

`bench/cutover`, with 600,000 keys of 1 KB and 5,000 writes a second, on four shared cores, one run each: writes stopped for 27.8 s before, and 0.33 s now. In `follow_live.py`, with every kind of write and 54,000 keys, they stop for 0.85 s.

## What is left

The passes shrink only while the source changes fewer keys a second than can be compared. `--writes-stopped` still compares every key, and that is the only way for a source without `CONFIG`. It could track too, and then ask the operator to stop the writers.
