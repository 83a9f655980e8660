# Few or many replica sets

**How sets are kept together is superseded by `one-queue.md`.** The choice of 32 remains.

## Problem

If every shard has its own five machines, a quarter of all threes of machines in a cell are some shard's majority. If
shards share sets, chance failures rarely meet, but a lost machine has fewer sources and destinations. The expected
number of shards lost is the same either way: few sets make a loss rarer and larger.

## Measurement

`BenchmarkReplicaSets` in `internal/core/planner`: a model without data of 128 machines and 12,500 shards of 40 MB, one seed.
Ten machines are reclaimed and replaced in turn, and then the 25% pool. *Loss* is the exact share of all threes of spot
machines that hold a majority. *Peers* is how many machines one shares a shard with.

The first version chose few sets at founding, and each later move on its own merits:

| Sets per machine | Loss: new | after ten machines | after the pool | One machine's repair | Pool's repair over the bound |
|---|---|---|---|---|---|
| 4 | 0.3% | 7.7% | 18.9% | 8.7 s | 1.09 |
| 32 | 2.5% | 11.3% | 23.3% | 3.4 s | 1.09 |
| one per shard | 24.9% | 25.0% | 26.0% | 3.1 s | 1.12 |

The guess that a good first placement would last was wrong: ten machines' churn and one wave undid nearly all of it.

Now shards with the same machines move together, in repair and in balancing, unless that would hold a repair up or the
shard is down to two safe copies:

| Sets per machine | Loss: new | after ten machines | after the pool | Peers: new, at the end | One machine's repair | Pool's repair over the bound |
|---|---|---|---|---|---|---|
| 4 | 0.3% | 1.5% | 3.7% | 16, 87 | 9.6 s | 1.22 |
| 8 | 0.6% | 1.7% | 3.8% | 29, 88 | 8.4 s | 1.27 |
| 16 | 1.3% | 1.9% | 4.1% | 50, 92 | 8.2 s | 1.19 |
| **32** | 2.5% | 2.6% | 4.4% | 77, 95 | 4.9 s | 1.14 |
| 64 | 4.9% | 5.0% | 6.7% | 97, 104 | 3.1 s | 1.12 |
| one per shard | 24.9% | 25.2% | 25.7% | 109, 110 | 2.8 s | 1.10 |

Never splitting a set near the end of a wave kept the loss at 3.0% with 32 sets, but took 1.17 to 1.22 times the bound on
40 machines, and 1.49 with unequal links. Sets now split once a destination's queue would outlast the rest of the line.

## Choice

32 sets per machine. After a wave a loss is six times rarer than with a set per shard, for 4% more time in a wave and
2 s more for one machine, whose own link would need 160 s. Fewer sets end up almost as exposed and repair more slowly.

Few sets do little for the number of peers. Nothing merges sets that were split, so exposure creeps up with each wave
towards the last row; how fast, over many waves, was not measured.
