# A backup with no half of a transaction

## Problem

A backup copies shards one after another, over hours for a large cluster. With transactions across shards, one that commits between two copies is in the later and not in the earlier.
Every ordered pipeline may be such a transaction, so that is the usual case. `TestCopiesOfTransfers` shows it when replicas serve their present state: 24 accounts that hold 24,000 together
were restored as 23,533, and as 24,153 from an export.

It is not enough to patch single transactions in or out. Later writes rest on them, so the copies must be one consistent cut.

## Options

None but the last was built or measured.

| Option | Why not |
|---|---|
| Refuse transactions during a backup | Pipelines would stop for hours |
| Hold all decisions for a moment, and take every snapshot then | The moment is as long as it takes to reach 200,000 shards, and one slow shard stalls all |
| Copy as before, and roll each shard forward by its log | Replicas keep seconds of log. It would take a change stream |
| Replicate each row's old value from the cut until its shard is copied | It survives moves and restarts, which is its real merit. But a write needs the old value from the disk, and writes double |
| **A cut that rides on every step, and a snapshot that replicas keep** | Chosen. Nothing waits, and a step grows by one number |

## What keeps it cheap

- A replica keeps a snapshot only just before its first step of a transaction after the cut. Until then its present state will do. So a cluster without transactions keeps nothing, and resumes a backup at any later time, as before.
- The snapshot is the one that moves a replica: references to tables, and the rows that no checkpoint has stored.
- A prepared transaction is settled while its shard is copied, from the home's state alone. So the files' format is unchanged, and a restore knows nothing of transactions.

## The price

A kept snapshot is in memory only. If all five voters have moved or restarted before their shard is copied, the backup starts again. How often that happens in a fleet of 200,000 shards over hours
was not measured. If it is often, the fourth option is the way on.

## Wrong guesses

- The protocol first said that a backup holds each shard "as it was just before" an entry. No replica could serve that.
- A lost cut was first an error that asked for a new backup. A script that repeats `--resume` would then never have finished.
- A shard whose transaction's home was down first counted as unavailable. One stuck pipeline could have kept most shards out of a partial backup. Such a copy is now kept, marked, and made again.
- The test of a lost cut restarted the cluster, and the cut was not lost: replicas replayed their logs, and kept the snapshots again.
- Telling a shard is a write, which a parked shard holds for seconds and then refuses. That is just when a backup should be quick, so a read now says that it is parked.
