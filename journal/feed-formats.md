# The feed's formats

These formats came first, so that [capture](feed-capture.md), [the shipper](feed-shipping.md) and the readers could be built on them.
`base/change` has what a shard stores, and `ops/feed` the files. `ops/feed/testdata/format-1` is the sample. It may change until a release writes feeds.

## The problem

Change capture, restoring to a time and a second region should all read the same files. So those must give each key's changes in order, cut only between whole transactions,
never hide a missing change, and be safe with two shippers. The full fleet writes 180,000 changes of 1 KiB a second.

## Decisions

Only the last table is measured.

| Question | Chosen | Not chosen |
|---|---|---|
| What does a record name? | Keys: a whole value as a backup's entry, or commands that edit a collection | Rows. They hold ids that are made from log indexes, and times on a cell's own clock, so no other cluster could take them |
| Where may a reader stop? | After any *step*, which is one request with all its parts | Parts in each shard's order, with a flag where all are complete. Every reader would then need the shipper's rule |
| How is a segment divided? | Into blocks of about 1 MiB by hash, with each change behind its step's number | One stream in order. It is simpler, but one core must compress it, and a reader that wants an eighth of the hashes must decode all |
| A change with several hashes | It goes by its first, and its block's range widens | To split it. Its number in the shard would no longer name one thing |
| How does a new shipper learn where each shard is? | Some segments list every cursor, and each names the latest that does | Cursors in every segment. At 200,000 shards that is over a megabyte a second, more than a quiet cluster's changes |
| What vouches for a file? | The index has each block's SHA-256 and the last index's | A digest of the whole file, which a reader of some blocks could not check. Zstandard's own checksum shows damage, but not a segment that a second shipper has replaced |
| A field or kind that a reader does not know | An error that asks for a newer release | To skip it, as messages do. That would lose a write in silence |
| Expired and deleted keys | Two kinds | One. A warehouse wants to tell an abandoned cart from a removed one |

A store that ignores conditional writes lets two shippers write one number. The chain of digests makes a reader fail there, but only afterwards. So the shipper must still probe the store when it starts.

## Speed

`go test ./internal/ops/feed -bench Segment`, on a quiet AMD EPYC: one segment of 180,000 changes of 1 KiB, to and from memory. Three runs, in thousands of changes a second.

| | One core | Four cores | Bytes a change |
|---|--:|--:|--:|
| Write, random values | 114, 267, 305 | 220, 319, 268 | 1,070 |
| Write, made-up JSON carts | 219, 199, 218 | 448, 490, 509 | 233 |
| Read, random values | 682, 686, 675 | 1,023, 1,100, 1,167 | |
| Read, JSON | 594, 552, 591 | 962, 1,185, 1,075 | |

So the format alone carries the full fleet, though with little to spare for values that do not compress. Those gain nothing from more cores. I guess that the time goes to faulting in fresh memory, since the
segment is copied four times, and the slowest runs were the first. That was not profiled. The buffers have been reused since.
