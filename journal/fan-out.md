# Fewer crossings and packets for a write

## The problem

In `278a605` a leader sent each entry to four followers, 3.2 of them in other zones. Each answered, and was then told of the commit. An operation cost 2,940 bytes
between zones, nearly half of the bill, and 11.7 packets at 100 operations a second a node. At that rate nothing batches by itself. The targets were 1,500 and 8.

## Options

| Option | Verdict |
|---|---|
| One follower in each zone relays the entry | Chosen: two crossings. The quorum needs no relayed follower |
| The relay also gathers acknowledgements | No. It would answer for another voter's disk, to save a dozen bytes that can ride |
| What no request waits for rides on other frames, for up to 250 ms | Chosen. A prototype took 9.5 packets to 7.3. A write then waits for the slowest of three disks, so a late one is hurried to all five |
| Erasure codes, or voters without values | No. Reads in each zone need whole values, and a saved write three copies |
| UDP | Not built. It would end the bare acknowledgements, and need its own encryption and congestion control |

## Where they went

Real processes, with a count of frames added to the transport: 24 nodes, three gateways, 2,400 operations a second on uniform keys, 1 KiB values that do not compress.
The box was busy (reads' p99 9 ms), so there are more second tries than a quiet one would have. This is before the last two changes below. For each operation:

| Frames that left for | Frames | Between zones | Their bytes there |
|---|--:|--:|--:|
| Polls and their answers | 4.3 | 2.0 | 66 |
| Writes and their replies | 0.6 | 0.4 | 283 |
| Appends to primaries, and their acknowledgements | 1.4 | 1.4 | 812 |
| The commit, told to one follower | 0.3 | 0.3 | 6 |
| Riders that found no frame | 0.2 | 0.1 | 2 |
| Hurries | 0.05 | 0.03 | 39 |
| Pings, reports and leader reads | 0.3 | 0.2 | 27 |
| All frames | 7.2 | 4.4 | 1,235 |
| With TLS, TCP, IP, Ethernet and 1.8 bare acknowledgements; bytes less idle | 9.0 packets | | 1,631 |

Values are two thirds of the bytes, and wrapping most of the rest. Fields are not worth shortening: a poll and its answer have about 30 bytes of them, in 176 of wrapping.
The seeded simulation counts the same things exactly, but for the acknowledgements (`go test ./internal/lab/detsim -run TestAnOperation -v`): 7.9 packets here, and 1,455 bytes on Zipf keys.

## What was tried

| Change | Result |
|---|---|
| Tell one follower of a write's commit at once | Kept, for [reads beside a dead leader](quorum-reads.md). It costs 0.23 packets. It was expected to cost bytes too, but saves 30 on Zipf keys: that follower's zone needs fewer values from the leader |
| Sweep in larger, rarer steps | Kept. Ten entries a second from each node, each with a few expired keys, were 0.12 entries an operation beside the clients' 0.3. Nobody had counted them |
| Tell Linux again, after each pause, to delay its acknowledgements (`transport/acks.go`) | Kept. In two runs side by side on an overloaded box, bare ones fell from 2.2 to 1.8 an operation |
| Remember a reply as a quotation from its request (`dedup/quote.go`) | Kept. `SET … IFEQ … GET` replicated the old value as its reply. Appends fell from 792 bytes an operation to 677 |

With all of these, that run sent **1,491 bytes** an operation, and `calm.yaml`, with a tenth of its data, 1,343. Both were on an overloaded box, where frames batch and the idle
traffic that is subtracted is high, so a quiet one may show up to 100 more. **Eight packets were not reached:** the best real run had 8.5, and by these counts a quiet box would have a little over 8.
A poll's six frames are most of that. The chain would meet it, at a price in the tail.

A wrong guess: that a bare acknowledgement is sent only when no answer follows within 40 ms. That model gives 0.85 an operation, and Linux sent 1.8. After a pause
it acknowledges at once, and also after two small segments in a row.

On an overloaded box the comparisons of [slow machines](slow-machines.md) then added up to two and a half pings and pongs an operation, nearly all within a zone.

## Compression

Carts of 1 KiB from `loadgen.Cart`, each by itself. CPU is to compress and expand, on a busy box. A microsecond of CPU costs as much as a quarter of a byte between zones,
so any of these pays.

| Code | A cart | 256 bytes of one | CPU, µs | On noise, µs |
|---|--:|--:|--:|--:|
| zstd, fastest | 426 | No gain | 12 | 1.0 |
| S2 | 600 | No gain | 1.5 | 0.5 |
| Huffman, with a table for each value | 663 | 187 | 4 to compress | 17 |
| Huffman, with a fixed table | 670 | 171 | About 8 | Too little to measure: 24 bytes are looked at |

The fixed table was chosen, though zstd saves a quarter of the value more. A frame holds several clients' writes, and a value may hold a user's text beside a
token. With any code that adapts, someone who can write such text and see lengths between zones can guess the token piece by piece, as in CRIME. That would need
an option and a warning. With a fixed table no byte's cost depends on another. The table's weights were guessed for JSON in general, not fitted to the carts: it
takes a Grafana dashboard to 68%, and the README to 75%.

With `json_values`, the run above sent 1,336 bytes an operation, against 1,631 with noise. Only frames to nodes in other zones are compressed, so the CPU is spent about 0.8 times an operation.
