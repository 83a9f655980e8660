# What requests wait behind in a backup

## The problem

Requests' p99 should stay within 1.3 times the calm's beside a backup or a restore. It was [up to 9 times](fleet-backups.md#measured).
Three causes are mended below. **The aim is still not reliably met,** and a restore into a serving cluster now takes twice as long.

All runs are of `bench/backup`, with links of 40 Mbit/s and 300 requests a second for each node, on 32 virtual cores. No request failed or got a wrong answer.
The S3 server and the command now have cores of their own, and the bucket is in memory. Each p99 is that of writes in ms, as the median of a job's rounds.

## Finding the cause

Four clusters of six nodes ran side by side, on eight cores each, with 8 MB a node. Disks were in memory, except in the last two rows. Restores were stopped after 26 s.
The first of three runs is left out: its host was starved, and p99s reached a second. The calm was 1.8 to 3.5 ms in memory, and 2.5 to 4.8 on the disk.

| Variant | Backup | Second backup | Restore into a serving cluster |
|---|--:|--:|--:|
| As it was | 2.3, 2.2 | 6.7, 12 | 16, 40 |
| Turns of 8 KB, receive buffers of 32 KB and batches of 4 KB, for 32, 64 and 16 | 2.5, 2.2 | 3.4, 2.5 | 18, 6.6 |
| Batches of 64 KB, and the disk read at an eighth of the pace | 2.4, 2.5 | 9.6, 4.7 | 2,093, 254 |
| No garbage collection | 2.7, 2.2 | 8.5, 16 | 23, 35 |
| No second processor | 3.2, 3.8 | 6.2, 11 | 13, 19 |
| A third of the link's pace and an eighth of the disk's. Backups took three times as long | 2.2, 2.2 | 4.2, 3.7 | 2.4, 2.4 |
| On a disk, as it was | 4.5, 4.5 | 9.5, 12 | 19, 22 |
| On a disk, with empty spools not truncated | 3.6, 3.6 | 8.7, 6.1 | 14, 29 |

1. **A restore paced the wrong link.** Any voter took a shard and counted six copies against its own link, but the copies leave by the leader's. Few nodes lead, so several voters filled one link.
   Links held packets back 10,000 to 13,000 times in 26 s, against 200 to 300 in 7 s of calm. Now the leader takes the task.
2. **Downloads ran ahead of the pace.** S3 fills a receive buffer at once, Linux doubles the size that is asked for, and a node has two tasks. That is up to 50 ms of such a link.
   The buffer is now 3 ms of the stated link, from 16 to 64 KB. Fast links keep what they had. A thin link to a distant bucket should download more slowly, which was not measured.
3. **Every temporary file was written to the disk.** ext4 writes out a file that was truncated to nothing when it is closed, even a deleted one, and each spool began so.
   With the same calls on 7.5 MB, `/proc/self/io` counted no write cancelled, and without the truncation all. The gain in p99 is within the noise.

## Choosing the sizes

The same set-up, with the leader taking each restore, which was stopped after 20 s. All three runs are shown. The host was busier, and the calm moved between 1.8 and 8.6 ms, also within a run.

| Buffer, turn and batch, KB | Backup | Second backup | Restore into a serving cluster |
|---|--:|--:|--:|
| 64, 32, 16 | 6.6, 6.7, 4.9 | 15, 16, 10 | 6.1, 6.0, 4.6 |
| 64, 8, 4 | 5.3, 6.5, 3.8 | 16, 16, 10 | 6.8, 3.6, 4.0 |
| **16, 32, 16 (chosen)** | 7.7, 7.6, 4.5 | 8.6, 6.5, 5.1 | 5.1, 3.1, 4.8 |
| The same, on a disk | 8.2, 7.2, 5.5 | 8.0, 7.6, 5.8 | 7.4, 3.2, 3.6 |
| *In turn with those:* 32, 32, 16 | 12, 3.0, 3.8 | 9.3, 2.5, 3.8 | 6.5, 3.5, 3.6 |
| 32, 8, 16 | 10, 2.6, 3.8 | 9.5, 13, 13 | 5.4, 3.6, 3.2 |
| 16, 8, 8 | 13, 2.8, 4.5 | 17, 2.9, 3.6 | 6.2, 3.3, 3.5 |
| 32, 8, 8, on a disk | 15, 4.4, 5.7 | 11, 5.1, 5.6 | 6.6, 4.3, 4.7 |

Smaller turns and batches gained nothing clear, so they stay. In the quietest run, the second of the lower half, restores still cost 1.4 to 1.8 times the calm.

## Before and after

Three runs with `NODE_MB=6 QUIET=4 ROUND=1s` and a calm of 6 s, on one disk. The two clusters of six ran side by side, and "before" lacks only the first two changes.
The host was starved for much of the first two runs, and one restore on 24 nodes ran out of the benchmark's time. Ratios are for reads and writes, from the runs whose calm was under 6 ms.

| | 6 nodes, before | 6 nodes | 24 nodes |
|---|--:|--:|--:|
| Backup, MB a second | 10.0 to 10.4 | 9.6 to 10.6 | 40 to 42 |
| Its p99 over the calm's, two runs | 1.2 to 2.2 | 1.0 to 1.6 | 2.2 to 9.2 |
| Second backup, s | 3.4 to 3.6 | 3.4 to 3.5 | 3.6 |
| Its p99 over the calm's, two runs | 1.7 to 6.4 | 1.0 to 1.3 | 1.4 to 7.5 |
| Restore into an empty cluster, MB a second | 1.8 to 2.0 | 1.8 to 1.9 | 7.5 to 7.9 |
| Restore into a serving cluster, MB a second | 1.0 | 0.53 | 1.9 to 2.0 |
| Its p99 over the calm's, one run | 3.0 | 0.8 to 1.1 | 1.1 to 1.2 |
| The same in the two starved runs | 2.1 to 7.4 | 1.1 to 1.5 | |

A second backup stored 1.3 to 1.4% of the first. But it downloads every file that it shares, so the S3 server moved 102 to 105% of the first's bytes.

## Wrong guesses, and what is left

- A turn of 32 KB is 6.5 ms of the link, and was the first suspect. But the simulator's links let a burst of 140 KB pass at once. On a stricter link the size may matter.
- A gentle restore now has only the leaders' paces, which halves its rate. How much of the gain half the rate alone would bring was not measured.
- The first backup's p99 on 24 nodes is unexplained. No link held a packet back, which leaves the processors and the one disk that the nodes shared.
- The restore into an empty cluster made 2.6 to 3.0 MB a second earlier, with 12 MB a node. Whether the smaller size explains the fall is not known.
