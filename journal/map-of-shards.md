# A map of shards

## The problem

A shard's hashes, its neighbours and its cell all followed from its id, in about 50 files. No shard can split while that is so. A key that reached the wrong shard got a final `ERR`, which after a split would be an everyday answer.

## Options

| Option | Verdict |
|---|---|
| Keep the arithmetic, with a list of exceptions | Costs nothing until the first split. But every caller could still assume order and equal sizes, and no test would show it. Not built |
| Ranges, by binary search | 18 dependent loads at 200,000 shards. Not measured |
| **Ranges, looked at first where equal ones would put the hash** | Chosen. One load while ranges are equal, and a search once they are not |

Three runs on a busy machine, each lookup depending on the last:

| Lookup | ns |
|---|--:|
| The multiplication that it replaces | 1.7 to 1.8 |
| 256 shards | 4.1 to 4.5 |
| 200,000 shards | 27 to 65 |

So it is not free: the largest cluster pays a cache miss or two a request, beside microseconds for all else. A map takes 28 bytes a shard, which is 5.6 MB in each process of that cluster.

## A misrouted key

The evaluation is given up as unfinished, so no script can catch it and nothing is logged. The leader answers `Moved` and names itself, which tells that from a shard that has left the node.
A gateway fails the call at once with `NOTAPPLIED`. That is where it will look the hash up again, once maps can change. Release `ce999f9` takes the answer for a leader's hint, and fails the call at the end of its hold.

**What went wrong.** A flush read the restore's note in every shard, and took the error for "not here". With the error made final, every flush failed. The seeds and the tests of `backup` showed it at once.
`TestNoCommandNeedsAShardThatItsKeysDoNotName` now looks for others, with wrong arguments too.

[Following splits](following-splits.md) has since made the map a tree, and addresses calls by hash.
