# The baseline

Commit `c609a51` is the first seen to pass `scenarios/wave.yaml`. Later versions are measured against it, on that scenario.

40 spot nodes of 500 replicas and 250 MB on 50 Mbit/s links, at 5,000 operations a second. A pool of 10 gets 30 s of notice.
One run (seed 920549161), on 22 cores of an AMD EPYC box whose disk was shared with other work:

| | p50 | Worst 10 s p99 | Calm 10 s p99 |
|---|---|---|---|
| Reads | 0.83 ms | 17.2 ms | 1.7 ms |
| Writes | 1.78 ms | 27.4 ms | 6.4 ms |

No client error, no violation, and all 336,890 keys read back. The longest stall was 85.5 ms. Five copies were back after
17 s, against the links' bound of 10.6 s.

## Two runs failed before it

Both kept every promise but the limit on p99: 95 and 172 ms for writes. The worst 10 s were the first, before any notice.
Forty nodes were still compacting the 10 GB just loaded, all on one disk. That also raised the calm p99, which the stricter
scenarios compare the wave with, and so made them too easy. The runner now waits for the disk to settle before it sends
traffic. The scenario's limits, load and events did not change.
