# Backing up keys, from replicas' copies

## Problem

A backup must hold every acknowledged write and one moment of each shard, while machines vanish, and must restore into a
cluster of another shape. The measurements here are of 93 MB in 16 shards on six nodes, on ten cores shared with other
work. The spread between runs is given, and is wide.

## Where the data comes from

Considered, not measured:

- **SCAN and read.** Not one moment: a script's two writes can fall on either side of a page. It also runs on the
  leader's one thread.
- **Pebble checkpoints of each node.** Five times the data, and recent rows are only in the log.
- **The copy that moves a replica.** Chosen. It is already a fixed view, paced, and ranked below evacuation.

A follower may lag, so a linearizable read first gives a log position, and the source refuses if it has applied less.
The copy also carries the shard's own count of keys, which the backup compares with the keys that it decoded.

## Rows or keys

Rows would have been less code, and hash order makes them easy to split among other shards. But a large hash's rows are
named by the log position that created it, and WATCH compares such positions. In a new cluster the logs start again, so a
later hash under the same tag could take the id of a restored one. Keys avoid that, and leave the row format free to change.

## Pacing

The first version took rows slowly, behind a token bucket. It fell well short of the rate asked for. The likely cause is
that the receiver times each grant to detect queues, and took its own waiting for one. Giving the rate to the code that
grants recovered about half of the shortfall at 50 MB/s, and deleted the wrapper.

| Rate asked | Ideal | Token bucket on rows | Paced grants |
|---|---|---|---|
| none | | 0.78, 0.81 s | 0.80, 0.85 s |
| 50 MB/s | 1.9 s | 2.9, 3.2 s | 2.4, 2.4 s |
| 10 MB/s | 9.4 s | 11.0, 11.2 s | 9.9, 10.0 s |

## The size of a restore's requests

A request holds up every shard of its node. The last column is the p99 of 2,000 other requests a second during a restore
at 25 MB/s, in three series of two runs; without a restore it was 8 to 11 ms. The second series shared its cores with so
much other work that p99 was seconds with no restore running, just before it.

| Request | Unpaced restore | p99 of other requests, ms |
|---|---|---|
| One key | 24.1, 25.8 s | |
| 16 KiB | 6.3, 2.5 s | 11, 9; 158, 23; 22, 80 |
| 128 KiB | 2.8, 1.1 s | 7, 8; 31, 178; 150, 26 |
| 2 MiB | 2.2, 1.0 s | 56, 59; 170, 500; 299, 258 |

128 KiB has nearly the speed of 2 MiB, and its effect on others cannot be told from that of 16 KiB.

The largest hash is 16 MiB of fields and values, and a request is 16 MiB with its lengths, so one request for each key
cannot work. A heavy hash is built in pieces under a hidden head, and one last write moves the head to the key. The
hidden head expires, so the ordinary sweep clears up after an interruption.

## Running a restore again

A list of finished files, kept in the cluster, would make the second run short. It was rejected: after a FLUSHALL between
the runs it would skip files and report success. The cluster keeps only the backup's id. The second run sends everything,
and writes a key only if it is absent, which also makes a repeat after an unknown outcome harmless.

Every file is verified before the first write, so damage in the last file does not leave a cluster nearly full. That
reads the backup twice; from a local directory it added 0.2 s.
