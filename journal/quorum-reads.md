# The shape of a read

## The problem

In `278a605` a read went to its shard's leader, which asked two followers whether it still led. That is two round trips, and it needs one
particular machine. One node whose packets were 40 ms late held the whole cluster's p99 at 84 ms. Two values in three crossed a zone: a read cost
1,440 bytes between zones. Leases would mend all that but the bytes, and are ruled out, since a paused machine cannot trust its clock.

## Options

| Shape | Frames, hops | Verdict |
|---|---|---|
| The leader asks a quorum (ReadIndex) | 6, 4 | Kept for what no other shape can settle |
| A follower in the gateway's zone asks the leader for a ReadIndex | 6, 6 | Not built. It has the longest path, and still needs the leader |
| A **chain**: gateway, a voter, the leader, the zone's voter, gateway. Each adds its attestation | 4, 4 | Built in `97f520b`, removed in `817d015` |
| A **poll**: the gateway asks those three at once | 6, 2 | Chosen |

All three that were built ran in the seeded simulation, at `97f520b`'s `go test ./internal/lab/detsim -run TestShapes -shapes -v`, on a base a few commits
older. It has 31 machines, a gateway in each of three zones, 70% reads of 1 KiB, and 7,200 operations a second on Zipf keys. A hop takes 0.1 to 0.4 ms in any zone,
and a disk read up to 0.1, 2 or 20 ms, a third each. Processors cost nothing there. Packets are frames plus a model of TCP's acknowledgements, which
real runs showed to be about one packet too low on quiet links. Counts are for each operation, writes included; one seed, 1.5 s.

| Traffic | Shape | Frames | Packets | Bytes between zones | Disk reads | Reads' p50, p99, p99.9 in ms |
|---|---|--:|--:|--:|--:|---|
| Zipf | Leader | 6.3 | 6.6 | 1,883 | 0 | 1.6, 2.0, 2.1 |
| | Chain | 5.2 | 5.5 | 1,445 | 0.10 | 1.5, 6.9, 9.8 |
| | Poll | 6.4 | 6.7 | 1,448 | 0.07 | 0.9, 3.4, 3.7 |
| One key has a third of the reads | Leader | 6.0 | 6.3 | 1,839 | 0 | 1.6, 2.0, 2.2 |
| | Chain | 5.1 | 5.5 | 1,499 | 0.07 | 1.5, 7.3, 9.8 |
| | Poll | 6.3 | 6.6 | 1,489 | 0.05 | 0.9, 3.4, 3.7 |
| Cold: 64 KiB of cache a node | Leader | 6.3 | 6.5 | 1,878 | 0.18 | 1.6, 18.5, 21.4 |
| | Chain | 5.5 | 5.9 | 1,488 | 0.43 | 1.6, 10.3, 16.7 |
| | Poll | 6.7 | 7.0 | 1,531 | 0.44 | 1.0, 6.3, 11.5 |
| A leader's packets are 40 ms late | Leader | 6.7 | 7.0 | 1,918 | 0.01 | 1.6, 9.3, 81.7 |
| | Chain | 5.7 | 6.1 | 1,535 | 0.10 | 1.5, 9.7, 10.8 |
| | Poll | 6.9 | 7.2 | 1,541 | 0.08 | 0.9, 3.5, 5.6 |
| Uniform, 2,400 a second | Leader | 6.6 | 7.8 | 1,934 | 0 | 1.6, 2.0, 2.2 |
| | Chain | 5.8 | 7.1 | 1,413 | 0.39 | 1.7, 10.2, 11.4 |
| | Poll | 7.2 | 8.0 | 1,560 | 0.29 | 1.0, 3.9, 4.1 |

## Why polls

The tail comes before bytes and packets. A chain saves about one packet, and on Zipf keys no bytes. But its median is longer, so its second try
comes later, and a late chain does not say which voter is to blame. Its p99 was 1.6 to 2.8 times a poll's.

Polls have two prices. A key is cached on up to three replicas, so a cold cluster makes **two and a half times the disk reads**. And where the leader has every key in memory
and followers do not yet, leader reads have the better p99. The leader is asked in every poll, so a hot key is not spread: with a third of the reads on one, the busiest
node got 2,760 requests a second instead of 1,430. Merging equal polls would not help at that rate, since a gateway's step seldom has two.

## What failed, and wrong guesses

- **The gateway's hint of a commit was first taken from any replica's answer.** A model-made review showed that this could make a log diverge. A follower may know of a
  commit from a later term than its own. Its term and index together then name a position that never committed, and another follower that holds that term's entries would
  commit them. Only a leader's position is passed on now.
- **The second try asked every voter, often for its value.** A cold disk read is enough to cause one. Asking only for what is missing took the uniform case from 6.99 frames
  to 6.81, and from 1,530 bytes to 1,498. A third try asks everyone.
- **A read that had gone on to the leader ignored late answers to its poll.** If the leader was dead, it waited for the election with a quorum in hand.
- **Hints seemed enough to make a write's commit known.** Only the gateway that wrote has one. With a leader that died as it acknowledged, a read through another
  waited 184 ms. Now one follower is told at once, and it takes 6 to 7 ms. See [fan-out](fan-out.md) for the price.
- **The first figures for the chain were unfair:** 6.0 frames. An answer without a value went back by way of the leader and was ignored, so one read in five was tried twice.
- **Leader reads asked too many.** A tick that came before a round began took the last round's time for this one's: 2.67 `ReadIndex`s a read on a quiet cluster, and now 2.0.

## On separate machines

One run each on the [fleet](release-0.7/benchmarks.md#on-separate-machines), while its hosts were quiet. Reads' p50 and p99 went from the first release's 3.6 and 10.1 ms to 2.1 and 7.0.
Writes' went from 3.9 and 9.3 to about 4.5 and 12. A node's CPU stayed at a quarter of a core, and its machine's packets fell from 11,400 a second to 6,800.
