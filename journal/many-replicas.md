# Work for each replica

## The problem

At 20,000 replicas a node, release 0.9 took writes with lifetimes at 11 to 19% of the rate at 500. Choosing each step of the [sweep](sweep.md) looked at every replica. The target was 80%. **It is now 49%.**

## What was changed

| Was | Is |
|---|---|
| Each step of the sweep looked at every replica | A sweep waits in the queue of its pace. News asks for a review, and alarms are in a heap |
| The first look at a shard took a slow turn of 400 ms, so 10,000 small shards were freed at 1,900 keys a second | A removal gives its turn back, in proportion to what it found: 12,000 a second, with all nodes on two cores |
| A step paid at most the debt. With an allowance of 3 KB, a large shard would read 1,024 rows for each 3 KB written | A step may pay 128 KiB ahead. This is from reading, and was not measured |
| The upkeep visited all replicas in one step | 512 in a step |
| The store compared all runs of every shard's tables each second, and for each batch of merges: 5% of a node | Once for each version of a shard. The gain was not measured by itself |

With the first four, one run on four shared cores gave 7,790 a second against 15,126 at 500. [Performance](../docs/performance.md#many-replicas) has the figures on an idle machine.

## What did not help

A shard's allowance is 3 KB at 20,000 replicas, so every fourth write of 1 KB brings a search and a removal. We guessed that a least allowance of 32 KB would gain a fifth.
Side by side it gave 11,838 a second against 11,879, and left 283 MB of garbage against 122. It was not kept. The change is one line in `debtAllowance`:

```go
return int64(max(f.Memory.Checkpoint/max(f.host.Len(), 16), min(32<<10, f.Memory.Checkpoint/16)))
```

## What stands in the way

The profile at 20,000 is flat. The sweep's searches are 2% of it. What is left is a fixed cost for each replica that is *touched*, and in this benchmark a replica is touched for one write.

| Share of the nodes' time | For |
|--:|---|
| 12% | Writing checkpoints: a table and an entry in the manifest for 3 KB of rows |
| 8% | The store's survey, before the last change above |
| 7% | Encoding, mostly of each changed replica's state. Part of it is in the first row |
| 6% | Ticking the replicas that were written in the last few hundred milliseconds |

Larger shards on dense nodes are the remedy to measure next.

## Scans

On starved nodes the scans that go by the clock did show. These were shares of a node at 20,000 replicas, and are gone:

| Share | Was | Is |
|--:|---|---|
| 3.4% | The metrics visited every replica four times, each 800 ms | Once, and 2,048 of them at a time. Leaders are counted as they come and go |
| 3.4% | The search for a replica to mend, each 200 ms | Only on a disk that has damage |
| 1% | Each periodic report made three scans | It uses the running sums |
| Not seen | A scan whenever the largest replica shrank, `boundBacklog`, and one of a checkpoint's | Part of the rounds of upkeep, or of trimming |

The ratio of rates was not measured again, for want of idle cores. On starved ones a write took [2.8 times the CPU](dense-nodes.md#the-size-of-shards) at 20,000 replicas as at 500, so **80% is still far off.**

**These still visit every replica in one step.**

| When | What |
|---|---|
| Each checkpoint | `checkpoints.store`, for the log that it carries; and a trim when memory is short |
| Every 2 s | `noteListed`. In a cluster with guests, also each report and each round of guests |
| Each reply of over 16 KiB that is remembered | `Front.remembered` |
| Each replica that is added or removed | `Host.Sizes` |
| Each change of a peer | `OnPeerChange` |
| Each tick | The replicas that have no leader |

The last is why founding 20,000 shards on five nodes takes about 400 CPU-seconds: two thirds of that ticks replicas that wait for their turn to campaign.
