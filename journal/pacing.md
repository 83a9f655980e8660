# Pacing copies

The controllers described here were replaced by [one scheduler](one-scheduler.md).

## The problem

In a wave every survivor's link is full of copies, and requests wait in the same queue. Unpaced, four copies into a
20 Mbit/s token bucket took a small request's p99 to 105 ms. A sender cannot cure that alone, as it does not know who else is
sending to the same receiver. So the receiver grants each chunk.

## Fixed against adaptive

`BenchmarkShaped` (the command is in `docs/snapshots.md`): four copies at a time into each receiver, and a request every 2 ms,
through one `tbf` queue of up to 100 ms. "Fixed" pins the path's rate at its ceiling, leaving 90% of the stated link;
"unpaced" also lifts that and the window. One run of 3 s each, the three variants side by side in their own namespaces,
on a machine with a load of 30 to 58 on 32 cores. Chunks were then 1.5 ms of the link. Cells are the share of the link that carried rows, and the requests' p99.

| Link, Mbit/s | Unpaced | Fixed | Adaptive |
|---|---|---|---|
| 20, shards of 100 KB | 92%, 105 ms | 89%, 0.2 ms | 87%, 0.2 ms |
| 200, shards of 100 KB | 93%, 14 ms | 88%, 0.4 ms | 85%, 0.3 ms |
| 200, shards of 1 MB | 94%, 25 ms | 89%, 0.3 ms | 86%, 0.3 ms |
| 1,000, shards of 40 MB | 94%, 9.7 ms | 88%, 2.2 ms | 77%, 3.3 ms |
| 20, rate not told | 91%, 106 ms | 93%, 104 ms | 84%, 2.3 ms |
| 200, rate not told | 94%, 29 ms | 94%, 24 ms | 80%, 2.6 ms |
| 1,000, rate not told | 94%, 7.8 ms | 94%, 7.9 ms | 75%, 2.9 ms |
| 50, shared by 8 receivers that each have 50 | 88%, 102 ms | 94%, 73 ms | 84%, 3.0 ms |

A fixed rate is best when it is right, because the bucket never empties and no queue forms. It is no use when the
bottleneck is elsewhere. Watching delay must let a queue form to see it, which costs 2 to 3 ms at p99. So both apply: the
stated rate is the ceiling, and delay lowers it. Where the ceiling was right, adapting cost 2 or 3 points, and 11 at 1 Gbit/s.
Part of that is the slow start, which a 3 s run overstates; the rest, and the p99 at that speed, we did not separate from
the machine's load.

## What whole clusters changed

The benchmark has two ends on one box. Four rules came from larger runs, and the table above was not measured again after them.

| Seen | Change |
|---|---|
| Forty nodes in a wave filled 22 cores. Each chunk wakes several threads | Chunks went from 1.5 to 6 ms, and a sender lets 3 copies stand ahead of a new one, not 6. The price is that a request may wait that long behind a chunk. Other savings went into the same commit (`136f4ec`), so this one has no figure of its own |
| With those chunks reads' p99 stayed at 10 to 20 ms all through a wave. We blamed the processors, since no outbound queue had formed and the box was 58% busy. Lifting the links' limits without telling the nodes brought it to 4 ms, so it was the inbound queue: four senders, each held up with two chunks granted, deliver 250 KB at once into a bucket of 140 KiB | One chunk of 4 ms a sender. p99 is 4 to 6 ms after the first two seconds, and copies are no slower (1.39 times the links' bound against 1.50; one short run each). The first two seconds, with every leadership transfer in them, stay at 15 to 19 ms. Fewer leadership transfers and orders at a time did not help in one noisy run |
| With a share of 90%, headers and acknowledgements brought links to 97% of their rate. Receivers that grew by half each round also overshot a thin zone link together, and one run in three passed 50 ms | The share is 87%, and a new path grows by a fifth each round |
| On a quiet machine at `f434f04`, before that change, writes' worst 10 s p99 was 61, 29 and 61 ms, against the baseline's 29, 32 and 21. Reads were 35, 22 and 15 | After it, 38, 27 and 25 ms against 27, 29 and 32. The two bad seeds gave 31 and 15 ms on another machine. Full links are the likely cause, but no run isolated it |
| On separate machines one near source set its zone's shortest round trip. The other sources' distance passed for a queue, and their copies slowed to a crawl | Each connection keeps its own shortest trip, and up to 4 ms of its excess over the zone's is forgiven. The bound matters, since a connection that opens behind a standing queue would otherwise take it all for distance |
| In a cell short of processors, delay need never let up, and the rate could sink to 16 KiB/s | Where the link's rate is stated, a path keeps a 32nd of its ceiling |

## How many copies at a time

A trace of `wave.yaml` showed 5,000 refused copies a second for 285 that were made, and up to 600 TLS handshakes. Thirty receivers
wanted four copies each, and forty senders had three places each, so nearly every place was always taken. The handshakes came from a pool of
64 connections that filled with duplicates and then closed each new one. One short run each, with a share of 87%:

| A receiver takes | A sender takes | Copied, MB/s | Refusals a second | Between zones, MB/s |
|---|---|--:|--:|--:|
| 4 | 3 | 142 | 5,000 | |
| 4 | 5 | 132 | 150 | |
| 4 | 5, or 2 if its link is full (`8779644`, removed) | 141 | 1,000 | 96 |
| 3 | 3 | 137 | 500 | 60 |
| **3, with a share of 91%** | **3** | 146 | 500 | 76 |

Refusals are how load finds the idle senders, so having few costs throughput. Three senders also burst less into a receiver's bucket
than four. With them 91% fills the busiest link to 95%, and nine in ten grants came back within 0.5 ms. So the runs at 61 ms above
were probably not due to full links: see [the start of a wave](start-of-a-wave.md). Later a sender whose link is half idle was given six
places, for receivers that [yield](yielding.md).

## Choices that were reasoned, not measured

- **Round trips, not one-way delay.** They need no common clock, so trips from a zone's sources compare, and a copy that
  starts behind a standing queue does not take that queue for the baseline. We first assumed that one shortest trip would
  do for a whole zone, which was wrong.
- **The best trip of a round.** A busy processor delays some chunks; a queue delays them all.
- **Requests are subtracted from the ceiling.** On a 20 Mbit/s link they take about as much as the 10% left free.
- **Unused grants are refunded.** A 100 KB copy is less than one chunk at 200 Mbit/s, so the last one matters.
- **Urgent copies bear more delay.** On a shared link they then crowd out other nodes' copies with no coordination.
