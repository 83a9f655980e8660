# Strict order, and fewer rules

Compaction has since stopped counting against snapshots, and [the spare rate](spare-rate.md) is no longer fixed.

## The problem

[One scheduler](one-scheduler.md) gave every job a deadline, and let an overdue chunk pass every resource. In its own test model a model-made review
found an urgent repair at 3.8 MiB/s beside compaction at 31. The property test had compared only snapshots of equal size.

On real processes it was worse. Six nodes took 75 to 94 MB/s of writes, and one got 30 s of notice. At the deadline, 52 or 53 of its 53 replicas had not moved.
I expected the cause to be the log: writers were slowed only after 192 MB for each shard. The metric of waits said otherwise. Every receiver spent 22 to 25 of 26 s waiting for `disk`.
Compaction near a stall counted as a request, never waited, and was still charged to the estimate of the disk, so nothing was left.

## The design

A chunk waits for a pace, a path and a link, in strict order of class. A deadline raises only the pace. Compaction uses neither path nor link, so it can no longer delay a repair at all.
With that alone the same case had five copies after 19 s, under 66 MB/s of writes.

| Question | Chosen | Not chosen |
|---|---|---|
| Whose deadline? | Each class has one pace | One for each job adds up: 24 routine snapshots of 40 MB, each due in 20 s, are three times the spare rate. For repairs it was also a third copy of the planner's pace |
| What does late work gain? | It bears the delay of the class above on its path | A place higher in the queue. Ahead of that class's own jobs it is the old inversion, and behind them it is where it already was |
| When is it late? | Its path's rate is below its pace | Time spent waiting missed a job that waits for its round trip. Watching the pace's bucket was fooled by two chunks in a row |
| A delay that is not ours? | Late work that has slowed to the least rate takes the delay as the new base | A floor on the rate floods a thin path |

The test model now has windows, late timers, sizes and compaction. It showed two more ways for lesser work to get ahead:

- Letting a link make up for late timers saved up a burst, which every waiting job shared. Only the pace makes up time now, and chunks grow instead.
- While a path's estimate is too high, the queue is the network's, and each job's window gets an equal part of it. An urgent repair kept as little as 44%.
  A window that covers the delay it bears was not enough (56%). Lesser jobs now also stay out of a queue that a greater one is in.

The price is on links of unknown rate. With a pace that cannot be met, requests' p99 on 20 and 200 Mbit/s was 15 and 23 ms, where the last release's figures were 6 and 5 (one run each, on busy hosts).

## What was removed, and whether it mattered

Twelve nodes, each with one core, 900 MB and 1 Gbit/s, served 3,600 operations a second, and three vanished. Survivors received about 27 MB/s.
The box had 32 AMD EPYC cores and ran nothing else. Each cell has three runs of the worst 10 s p99 after the loss, in ms. Five copies took 15.5 to 16.5 s in all.

| One real disk for all, builds in turn | Reads | Writes | Writes, calm |
|---|---|---|---|
| With the estimates of disk and processors, and the sender's pace (`c80f78c`) | 2.8, 2.8, 3.0 | 4.8, 5.4, 6.1 | 4.7, 4.9, 4.0 |
| Without (`d1e122f`) | 3.1, 3.5, 3.3 | 5.9, 8.4, 6.4 | 4.4, 4.3, 5.2 |

That is a small loss, and the run at 8.4 waited 20 s for its host's processors. I suspected the sender's pace, and also guessed that smaller chunks would hold the one core for less long.

| Disks in memory, two clusters side by side | Reads | Writes | CPU, ms a MB moved |
|---|---|---|---|
| Neither | 3.3, 4.3, 4.5 | 4.9, 5.5, 6.5 | 2.3, 4.3, 5.2 |
| The sender's pace | 5.2, 4.4, 4.1 | 8.1, 6.0, 6.2 | 4.6, 3.1, 3.0 |
| Chunks of 64 KiB, not 256 | 5.4, 4.2, 3.6 | 8.2, 6.8, 5.7 | 8.8, 5.6, 5.1 |
| Both | 4.5, 4.1, 4.6 | 6.0, 5.9, 6.2 | 5.0, 8.8, 7.7 |

Neither helped, and small chunks cost more CPU, so nothing was restored. The two estimates were not tried by themselves. The first table's gap may be theirs, but the disk's is what stopped the evacuation.
No run had a disk slower than its link, where an urgent repair could now delay the log's syncs.

## Routine snapshots

In a profile of 250 moves of 264 KB, the event loops took 44% of the CPU, mostly for the changes of membership, and the snapshots' own goroutines about a fifth.
Of large moves, half was system calls and a tenth copying memory. So little was left to cut in the transfer: one copy of each byte, and the buffers, which had made 422 KiB of garbage for a snapshot of 258 and now make 5.

The queue had two faults. Each repeated order sorted all of it. And when a source was busy, every snapshot in the queue asked it in turn, and after a second went to another zone.
A busy source is now left alone for 250 ms, or until it has finished one for this node.

## Writers

A voter that lagged slowed nobody, [on purpose](log-under-a-copy.md#copied-twice), and so under flat-out writes it never caught up. It now slows its shard's writers as a new member does,
once it needs more than the log in memory. The old objection, that one slow machine would set a hot shard's rate, is met by leaving out machines that are marked slow or acknowledge nothing.

Compaction, free space and the log's memory give one rate for the node's writes. Catch-up is not in it: one hot shard's move would then slow every shard that its leader's node leads.
Slowing for memory, where before there were only refusals, was not measured by itself.

Two rare seeds still fetched a busy shard twice. In one, a new member's rejection arrived after its own later acknowledgement, and looked like lost entries.
In the other, a follower trimmed its log before any append had told it of the new member, and then led.
