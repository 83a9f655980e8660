# The start of a wave

## The problem

The first two seconds set a wave's worst window. We had put that down to the copies' queues at the receivers. A build
that recorded every request, step, log write, leadership transfer, copy and connection showed otherwise. These are slices of 100 ms from one
run of `wave.yaml` at `d515272`, with less calm before it, on 28 cores:

| Slice, s after the notice | Reads' p99, ms | Cores busy | What happened in it |
|---|--:|--:|---|
| Before | 0.9 | 5 | |
| 0.0 | 19.9 | 21 | 1,003 leadership transfers, 490 TLS handshakes for copies, 1,354 refused copies. Only 1 MB was copied |
| 0.1 | 6.9 | 16 | 2,833 refused copies |
| 0.2 to 1.9 | 1.6 to 3.8 | 13 to 17 | Copies at full rate |
| 2.0 | 24.7 | 17 | Nothing that we recorded. The next run had it in the same second |

So nearly all slow requests fell in two slices, and full links had no part in either. The stall at 2.0 s matched the interval at
which nodes saved their table of machines. All had heard of the wave together, so all 45 saved together.

## What changed

| Option | Outcome |
|---|---|
| Hand over all leadership at once, as first designed | The table above |
| Fewer leadership transfers at a time | Tried earlier without gain. They still all ended within moments |
| **Leave up to 20 ms between a node's leadership transfers** | Chosen. A hundred take 2 s of a 30 s notice |
| **Give four orders in the first plan, and one more every 10 ms** | Chosen. Windows are full in 0.3 s, which a new path needs anyway |
| **Save the table at a random moment within 2 s** | Chosen. The stall at 2.0 s has not come back |
| **Ask for notices twice a second** | Chosen. In one run a machine heard 0.73 s before the other nine, which meanwhile were sent copies, and reads' p99 reached 32 ms when they too heard |

The first three went in together with [other changes](pacing.md#how-many-copies-at-a-time), so none has a figure of its own. The worst
10 s p99, as reads / writes, went from 3.8 / 3.6 and 6.0 / 8.8 ms to 1.7 / 3.0, and the slowest slice from 20 and 25 ms to 3.2 for reads.

The price is that a machine taken long before its deadline may still lead some shards, which then wait for an election as after any
silent death. So leadership transfers use at most half of the time up to 3 s before the deadline, and start at once if there is none. Shards
that would lose their majority are ordered at once too. A first rule used a tenth of that time (`7247ef9`). With the 6 s notice of
`cell-256.yaml` that left 6,400 leadership transfers in under a second.

Leaders also stayed awake for as long as any member was doomed, to be in time for parking. Reviewing a hundred of them took a node
1 ms, ten times a second. They now wake 7 s before the deadline.

## What is left

With 256 nodes on one box, 64 notices still take every processor for a second, and so does the moment when those machines go. The
gateway waits for a processor like any node, and requests take hundreds of milliseconds. We did not profile those two seconds.
