# Backups that grow with the fleet

## The problem

Every byte of a backup passed through the command, at 41 MB a second. For 8 TB that is 54 hours, and a cut lasts 24. Every backup was a full one.

## Who talks to S3

| Option | For | Against | |
|---|---|---|---|
| Each node has credentials of its own | Simple | 2,000 spot machines could delete every backup, and today's commands would need new set-up | No |
| The command hands out its keys | No set-up | The same risk | No |
| Presigned addresses | No key leaves | The MD5 that Object Lock wants is known only once the file is made. Retries, clock correction and uploads in parts would be written twice | No |
| Many copies of the command | Nodes stay simple | Someone must run a second fleet, and each byte crosses the network twice | No |
| **Nodes run the S3 library, with the command as its signer** | No key leaves, and all code is shared | A round trip for each request | Yes |

The command keeps every decision: the cut, the fate of prepared transactions, the manifest, and a restore's note and seals. A node gets one shard at a time.
The same functions run in the command when the place is a directory, or when a first trial shows that the nodes cannot use it.

Two things had to be made safe against a node that is given up and then wakes:

- It may still finish its upload. So each try writes under a name of its own.
- It may still write keys. The shard's marks already make a repeated batch a no-op, and batches are cut the same way on every node. The command seals the shards, so a flush is noticed even if the node that saw it dies.

## What is sent again

| Option | Why not |
|---|---|
| Table files that are new | Compaction rewrites them, and each replica has its own |
| Chunks cut by content | With 1% of 1 KB keys changed, chunks of 16 KB send 15% (computed) |
| Keys stamped after the last backup's log position | Deletions need a list of keys anyway, and `recover` can reuse positions |
| **Records by digest** | Chosen. It costs 16 bytes for each record that is sent, and a full read of the disk |

Records come in a stable order, so a file borrows runs of them, and a restore reads each base once. A file that is over half outdated is dropped as a base, which bounds the stored bytes.
Copying the bases into each new backup on the server would have made pruning a plain delete. It would also store everything once for each backup, so it was not built.

Pruning needs no lock and no clock. A backup writes which one it builds on, and then looks again for the newest. Pruning looks in the other order, so one of the two sees the other.

## Measured

`bench/backup` with 12 MB for each node, links of 40 Mbit/s and 300 requests a second for each node. Both sizes ran at once on 32 virtual cores, six times.

| MB a second | 6 nodes | 24 nodes | Ratio of medians | What the pace or the links allow on 24 |
|---|--:|--:|--:|--:|
| Backup | 9.6 to 11.2 | 36.6 to 41.3 | 3.7 | 50 |
| Restore into an empty cluster | 2.6 to 3.0 | 10.3 to 10.8 | 3.7 | 15 |
| Restore into a serving cluster | 1.1 | 4.0 to 4.4 | 3.8 | 5 |

A restored byte crosses links eight times: once to be checked, once to be read, and six times to be copied. A second backup after 1% had changed stored 1.2% of the first.

Requests' p99 over the calm's, for reads and writes. Two of the six runs are left out, since their host was starved and the calm itself was 7 ms to 5 s.

| | Work shares the node's one processor | Work asks for a second |
|---|--:|--:|
| Backup | 0.9 to 2.1 | 0.9 to 1.5 |
| Restore into a serving cluster | 1.6 to 4.3 | 1.4 to 2.7 |
| Second backup | 1.8 to 7.3 | 1.3 to 8.9 |

[A later entry](requests-beside-backups.md) has the causes, and newer figures.

## Wrong guesses

- The second backup's p99 was taken for the cost of reading at full pace. But the command shared a node's thin link, and wrote its list of 384 shards 100 times in three seconds. Records of progress are now spaced by what they cost.
- Uploads that hung for ten seconds looked like the small receive buffer. It was `rclone serve s3 --dir-cache-time 0s`, and ended with that flag.
