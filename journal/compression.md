# Compressing tables

## The problem

JSON carts were stored and moved as they are. On dense nodes, disk decides the bill, and in a wave the link decides what can be rescued.

## The library

Blocks of 8 KiB with hashed keys and `loadgen.Cart` or `loadgen.Noise` values, from `klauspost/compress`, which backups use already. One run on a shared machine. Sizes are exact.

| | Carts of 1,024 bytes: size; MB a second in; out | Carts of 256: size | An attempt on noise of 256, µs a block |
|---|--:|--:|--:|
| S2 | 0.42; 590; 1,500 | 0.62 | 7.5 |
| S2, better | 0.41; 300; 1,470 | 0.60 | 21 |
| **Zstandard, fastest** | 0.27; 160; 400 | 0.40 | 51 |

S2 misses half for small carts, since much of what is left is digits, which need an entropy coder. Zstandard was chosen, and it is not free:
a read of a cold block takes 18 µs more, and a node that does nothing but overwrite carts took 48 ms of CPU a MB in place of 29 (one run each of `overwrites.py 1000 400000 40 carts`).
Its fullest disk held 0.81 times the data in place of 2.48. At the dense fleet's 4.5 MB of writes a second for each node, that is under a tenth of a core.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Compress checkpoints too, or only merges? | Both | Leaving them out would save about a third of the CPU, by arithmetic. But a shard's newest five tables would stay large, and a small cluster has no others. S2 for checkpoints was not built: it is a second codec for a tenth of the CPU |
| What does the checksum cover? | The stored bytes | A move and the scrub then unpack nothing, and their code did not change |
| How is noise spared the attempt? | Count the different values in 128 sampled bytes | An attempt costs up to seven times all else that a merge does to a block. Backing off after failures was worked out on paper: it either skips most good blocks among bad ones, or wastes a third of a small table's time. The sample has no state. It misses a random value that several keys share |
| Large values | Not compressed over 1 MiB | The length comes first, so the whole frame would be in memory, outside any budget |
| Raise the directory's format? | No | Release 0.9 refuses an unknown field in the manifest, and says so. So a directory stays one that it opens until the first compressed table |
| Rewrite old tables? | No | Merges reach them if they change. A cold shard stays large, and is counted so |
| What does a replica weigh? | Its live bytes, less what compression saved on the newest tables that hold so many | One ratio for all its tables is wrong by half when noise has replaced text. Bytes that no checkpoint has stored count in full |
| What does a split go by? | Uncompressed bytes | Merging, dividing and backing up cost by the row. By stored bytes, a shard of zeros would grow to tens of GB |

The sample first had 256 bytes. A merge in memory of noise of 1 KiB was then 7 to 23% slower in three runs, and of smaller values within the noise.
With 128 it is 5% of such a merge's profile, or 0.03 ms a MB. A node spends 14 ms a MB on overwrites, and writes each four times, so that is under 1%.

## Wrong guesses

- **That merges could go wholly by stored bytes.** After a split of well-compressed rows, the other half's took too little space to be worth a merge, and stayed for good. Garbage now also counts by its rows.
- **That a merge's size could stay an upper bound.** It was the live rows uncompressed, or all the tables. On a full disk the merge that frees most would never have fitted.

## Not solved

The deterministic simulation's disk does not compress, so stored bytes in placement are tested only in the store and on real processes.
Rows that no checkpoint has stored, and a shard that has just split, travel uncompressed. So does the log.
