# A test of the rewritten reads and writes, and of anchors

This is a model-made review, by a tester that wrote none of the code under test. It used real processes on a busy machine, so it judges answers and not speed. Each story ran once.

## Plain reads and writes

The promises are that a read gives a whole value of its own key, never one older than was confirmed or read before, and never a nil for a failure.
`test/faults/plain_history.py` checks them with 240 connections in bursts, three gateways, and 9,600 keys of up to 70 KB on nodes of 64 MiB. Half the calls go to 48 keys.
Leaders and other nodes are killed, paused, starved, cut off in three ways, or restarted on old or empty disks, one at a time.

| Run | Answered | Failed | Wrong |
|---|---|---|---|
| `--tick always` | 349,795 | 115 | 0 |
| `--tick never` | 321,430 | 17 | 0 |
| Either, drawn at each start | 423,707 | 55 | 0 |
| Ticking, in an upgrade from `ce999f9`, with one gateway left on that | 429,128 | 258 | 0 |

Few requests were refused, so this is no deep overload. The check has not been shown to catch a planted bug.

## Waves

These have 24 shards and 8 to 10 nodes.

| Story | Result |
|---|---|
| All on-demand machines die | None of 4,784 calls failed |
| All spot is killed and returns with its disks, and then again after a notice | Healthy by itself, and none of 8,554 answers was wrong |
| All spot dies for good | `recover` lost 1 of 768 writes, which was later than the date it gave |
| All spot gets notice, with anchors nearly full and two shards without one | Every shard parked, and nothing was lost |
| All spot gets notice, three on-demand machines share a pool, and then one dies | `recover` found all 1,354 keys |
| A crowded fleet loses 7 of 10 machines in two waves | All 432 keys read |
| An anchor's node is down for 10 s early in a notice of 45 s, on thin links | Every shard parked, and nothing was lost |
| It goes down just before the notice | [9 shards lost](bugs/replaced-anchor-deletes-last-copy.md) |
| It is paused across the deadline | [Confirmed writes lost](bugs/unfinished-copy-stands-for-a-voter.md) |

No story of its own was aimed at a rescue whose leader is cut off.
