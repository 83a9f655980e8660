# Keeping a node within its memory

## A collector without a break

One cell on 16 boxes was well for 30 s of a wave. Then its p99 went from 10 ms to 60 and more, and its processors stayed 80% busy even
after every shard had healed. We guessed at compactions, and then at a loop of false alarms. The same scenario on one box showed
neither. A profile from a box had 41% of all its time in Go's collector, and a heap profile had Pebble's cache in the heap.

Pebble allocates its cache with C's allocator only if it is built with cgo. Our tests were, and the static binary, which the package ships, is
not. The soft limit of five eighths left the cache's quarter out, so live data reached the limit as the cache filled.

| Option | Verdict |
|---|---|
| Build the package with cgo | Needs a C toolchain for each architecture, and leaves `CGO_ENABLED=0` a trap |
| No limit, only a ratio to the live data | A node with a full cache would take three times its setting |
| **Count the cache's share in the limit where it is in the heap** | Mends this case |
| **Keep the limit above the live data, checked after each collection** | Mends the kind: a node that is short of memory takes more, and does not spend half its CPU to gain nothing |

With both, and [a floor under copies](yielding.md#giving-way-for-too-long), that cell's worst 10 s p99 went from 105 ms at 4,000 operations a second to 20 ms at 6,000.

## Overload with large values

A model-made audit kept 128 MiB of writes of 64 KiB in flight against nodes of 256 MiB. One reached 638 MiB. Every queue was bounded,
but by constants that together were more than such a node has.

| Step | Largest node, MiB |
|---|--:|
| Before | 638 |
| A node's unsaved writes are bounded by its checkpoint's size. They had been counted by the size of their replies | 504 |
| The heap's limit gives way, to a quarter above the live data | 555 and 578 |
| Three checkpoints of backlog instead of four; followers keep no stored log when over budget; an eighth above the live data | 422 |

The price is that overload is refused sooner. Small writes of other clients share the lanes of the large ones, and in that test some
wait the whole 4 s and fail, where their p99 had been 1.3 s.
