# What the feed costs, and when the shipper asks

## The problem

With the feed on, the main job took 5 to 10% more CPU and 25 to 45% more p99, and the peak of writes fell by a third. The limits are 5% and 10%.

## The burst

The shipper asked every shard in the same instant, which is 100 confirmed reads on each node, or some 4 ms. So about one request in a hundred waited for that.
Four clusters of `bench/feed cost --shards 1200` ran side by side on eight cores each, three times. The first time the host took 23 s of CPU away, and the others 7 and 1:

| Slices of a round | CPU for a request, µs | p99 in the calm, reads; writes, ms | Through a wave | Lag, s |
|---|--:|--:|--:|--:|
| No feed | 815, 693, 646 | 5.0, 3.0, 2.5; 9.5, 7.2, 6.3 | 10.6, 5.6, 4.4; 18.4, 8.6, 8.1 | |
| 1 | 883, 734, 701 | 6.6, 4.2, 4.3; 11.3, 9.1, 8.1 | 17.4, 5.5, 6.0; 24.1, 10.5, 10.5 | 1.1 |
| **16, over 0.4 s** | 890, 732, 724 | 6.3, 2.9, 3.1; 12.0, 6.0, 6.0 | 14.6, 5.9, 4.5; 23.6, 11.6, 9.0 | 1.4 |
| 60, over 0.6 s | 889, 782, 759 | 10.4, 11.0, 6.8; 15.4, 13.6, 9.5 | 16.9, 14.0, 15.0; 23.8, 18.7, 19.7 | 1.6 |

I had guessed that finer slices would only cost CPU. They were far worse in the tail too, which I have not explained. That cluster always had the same eight cores, so it may be those.
A round that is spread over its whole second would double the lag, since the feed vouches only for the time of its earliest answer.

## The peak

A node checkpoints after 64 MiB of log, which at the peak is every second or two. A change was kept for about as long, so most were written to the tables, and then deleted there.
Rounds now come up to eight times as often once each brings 8 KiB a shard. Six nodes on ten cores, side by side as above, in writes of 1 KiB a second:

| No feed | A round a second | Shorter rounds |
|--:|--:|--:|
| 47,000, 45,400, 50,000 | 26,700, 35,500, 38,500 | 21,200, 37,200, 42,700 |

That is a gain of 5% and 11%, and a loss of 21% in the run with stolen time. It is less than I had hoped.

## Both together

Off and on in turn, with the host to themselves, by the medians of three runs: CPU is 7% higher, where the limit is 5%, and the runs overlap. A wave's p99 is 2% lower for reads and 7% higher for writes, within the limit.
The calm's is 17% higher, and the peak 21% lower. [Performance](../docs/performance.md#the-feed-of-changes) has the ranges.

## What stands in the way

CPU: in one cluster that was turned off, on, and off again, on shared cores, a request took 751, 767 and 743 µs. With the shipper paused it also took 767, so the rounds cost nothing that shows.
No function of the feed stood out in the difference of the profiles. What remains is a confirmed read for each shard and second, at about 40 µs, and longer entries. One request for each node, with one round for all its shards, would save the first.

A profile of the shipper, at 1,200 shards and 1,800 requests a second, had 630 ms in 15 s and no cheap gain. The scheduler and allocation took 16% each, receiving 14% and compression 6%.
Another 11% or more answered the benchmark itself, which reads the shipper's metrics ten times a second. That is under half a point of the 7%.
