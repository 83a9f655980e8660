# Sparing the survivors in a wave

## The problem

With moves by whole files and a pace from the deadline, a wave on separate two-core machines still took the worst 10 s p99 of reads and writes
from 7 and 10 ms to 25 and 55. A plain file copy at the same 42 MB/s gave 7.6 and 14.2. The same wave with no data to move gave 7.7 and 12.0, so it was
the bytes, not the leadership transfers or the changes of membership. The fleet is that of [the benchmarks](release-0.7/benchmarks.md#on-separate-machines).

## Wrong guesses

Each was one run. None helped.

| Guess | Tried | Reads, writes, ms |
|---|---|---|
| Writes wait for followers that were not sent them at once | Send to all five at once | 42, 74; and calm rose to 9.7, 13.4 |
| | Send to the same zone at once, and hurry at 1.7 times the median | 26, 49 |
| Snapshots hold Go's one processor | Always use all | 42, 90 |
| | Snapshots at the lowest priority, on six | 31, 68 |
| The data's loop device makes syncs slow | The machine's own disk | 25, 55 |
| Compaction after the load | None at all | 21, 50 |
| The page cache | Direct writes, and no compaction | 30, 65; but a survivor's CPU fell from 52% to 43% |

## What the machines showed

Means hid it. A table of each machine's CPU and packets for each second showed two things. **The doomed machines were emptied one after another:** one sent at its
link's rate for three seconds while five idled. Their deadlines were milliseconds apart, and the line took that for an order. And **survivors sent in bursts of
100 MB/s or more** beside receiving, which took their two cores to 170% or more. A source in the receiver's zone is usually a survivor, and the shards of a copyset,
which stand together in the line, share their sources. A request that touches one such machine is slow, and a write touches three.

## Options

One run each. The physical hosts were shared, and calm drifted as shown, so only large differences mean anything.

| Deadlines as one | Doomed source | Scattered line | Sender's pace | Direct writes | Compaction | Calm | Wave |
|:-:|:-:|:-:|:-:|:-:|---|---|---|
| | | x | | | off | 6.7, 10.1 | 23, 50 |
| | x | x | | | off | 7.3, 10.8 | 24, 60 |
| | | x | x | | off | 7.0, 10.4 | 21, 51 |
| x | | x | x | x | off | 6.8, 9.9 | 20, 52 |
| x | x | x | | | off | 7.4, 11.4 | 23, 48 |
| x | x | | | x | off | 7.7, 12.2 | 55, 124 |
| x | x | | x | x | off | 11.0, 16.1 | 51, 124 |
| x | x | | | x | 1 MiB/s | 7.9, 13.1 | 23, 48 |
| x | x | | x | x | 2 MiB/s | 8.7, 13.7 | 28, 58 |
| x | x | x | x | x | off | 6.7, 10.6 | **12, 27** |
| x | x | x | x | x | off, all processors | 7.2, 10.2 | **11, 24** |
| x | x | x | x | x | 2 MiB/s | 9.2, 16.6 | 21, 39 |
| x | x | x | x | x | 2 MiB/s | 8.3, 13.4 | 18, 38 |

No change helped by itself: whichever machine is still overloaded sets the tail. All five were kept, and compaction's least rate went from 8 MiB/s to 2.

## What each costs

- **A doomed source is often in another zone.** The tail ranks above the bill, so it is chosen only where the pace is above 16 MiB/s. Slower repairs stay in their zone.
- **Scattering the line broke up copysets.** In the planner's model, the chance that three machines dying together take a majority rose from 4.4% to 21% after one wave.
  Remembering each copyset's destination, instead of only the last one, brought it back to 4.3%, and the repair from 1.17 times the bound to 1.10. The table's runs lacked that.
- **Deadlines were first merged in the planner alone,** but destinations sorted their queues by the exact ones. They are now ranked in steps of 2 s everywhere. A pool that straddles a step goes in two groups.
- **Direct writes leave a new replica out of the page cache,** so its first reads go to the disk.

## What is left

The wave is still two to three times calm. These machines tunnel their network on their own cores, and a survivor's process spends about as long waiting for a core
as on one. A byte costs it TLS, a checksum and several wake-ups, at the priority of requests; the file copy had no TLS and ran at idle priority.
A process of its own for snapshots, at that priority, is the design not yet tried. The governor of processors also switched seven times in 5 s of one trace, each a stop of the world.

The final form was measured only after the hosts had become busier, with calm at twice its earlier p99 ([the figures](release-0.7/benchmarks.md#results)). Its wave was 2.4 to 2.9 times calm.
The first release, an hour earlier, had 10.1 and 9.3 ms when calm and 42 and 43 in the wave. The two were not run in turn.
