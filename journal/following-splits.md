# Following splits

## The problem

Once shards split, everything outside the nodes has a stale map. About 40 call sites named a shard by id, a backup's manifest was an array indexed by id,
a restore kept one mark for each id, and `recover` took its list of shards from the founding counts. Each of those would miss keys without an error.

## Calls are addressed by hash

| Option | Verdict |
|---|---|
| A call has an id and a depth, and each caller retries | A loop in every caller, and one that forgets the depth works until the first split. Not built |
| Nodes serve an old depth if the keys are in the lower half | Saves one round trip for each gateway and split. But a scan or a count must then check the range of every answer. Not built |
| **A call names hashes** | Chosen |

One hash follows its owner inside the router. A wider range must be exactly one shard's, or the call ends with `ErrRegroup`. A step that must reach an id names that shard's first hash, which it keeps for good.
So plain commands, `WATCH`, waiters, subscribers and stored scripts needed no retry of their own. `Call.Shard` is gone, and `Spec.Map` is now `FoundingMap`.

A call moves only on its own shard's refusal. It then needs a new number: the child's floor may have passed the old one. Fences of given-up writes need not be inherited, since such a write lands before the split or never.
A call that already waits for an unavailable parent is not moved when the router hears of the child. It fails at the end of its hold, as it would have.

A train that meets a split is given up like one that meets a lock, and begins again with no shard blamed and no new hold.

## The cost of a lookup

The map had to change cheaply: a new gateway hears of 200,000 shards, and the flat one took 5.6 MB to copy. It is now a tree for each root, and a new version shares the rest.
I guessed that eight more steps would not show. They did, since each misses the cache: 1.6 to 2.0 µs for dependent lookups among 262,144 shards of 1,024 roots.
So the router remembers, for each equal part of the hashes, the shard that it last found there, and checks the range in that shard's own record.

`BenchmarkPlainWrite`, in ns for a write through the router, four runs of each in turn (three for the tree alone). The cores were its own, but the machine's memory was busy. None allocates.

| Shards | Before | The tree alone | With the table |
|---|--:|--:|--:|
| 256 | 400 to 552 | 397 to 561 | 315 to 508 |
| 200,000 roots | 1,332 to 1,674 | 1,984 to 2,299 | 1,481 to 1,678 |
| 204,800 of 200 roots | | | 958 to 1,659 |

Work across tags still walks the tree for each key.

## Backups

| Option | Verdict |
|---|---|
| No splits while a backup is open | An interrupted backup stays open for a day. Not built |
| Take a map first, and start again if a copy differs | Never ends in a growing cluster. Not built |
| **The copies' own depths say which shards there are** | Chosen |

A map only lets the work on children begin sooner, also while their parent is down. A child that was born after its parent crossed the cut has no copy from before it, which looks like a lost cut. The parent's state tells the two apart.

A child's file borrows nothing from its parent's in a series. A base that is over half outdated is dropped anyway, so that would only put the cost off by one backup. A byte is sent again about once for each doubling.

## Restores and imports

| Option | Verdict |
|---|---|
| Split first, and hold splits off | Needs an estimate of sizes, and a lease that outlasts an interrupted job. Not built |
| A split copies the marks | A job that overwrites leaves a receipt for each write, so thousands of rows, for every generation. Not built |
| **A stream is for one depth** | Chosen. Its last mark stays in the lower half, and both halves read it there |

**What went wrong.** An import sorted each round by the map of two rounds before. Every batch was then cut into a dozen small writes, by four workers. It now sorts as it sends.
300 MB into four shards on six nodes, on a busy machine, timed to 3 s:

| | Seconds | Shards at the end of the import |
|---|--:|--:|
| No splits | 12 | 4 |
| Splits at 4 MB, sorted early | 33, 31 | 116, 103 |
| Splits at 4 MB, sorted late | 15 | 97 |

The first of those runs was watched further: it came to rest 7 s later, at 161 shards.

## Recovery

No list of shards survives a disaster, so `recover` asks for every replica and for the planners' memory. A child whose only rows are in an old copy of its parent is rebuilt in a second round, and always counts as possibly lacking a write.
If no trace of a split is left, the whole comes back empty, while gateways still know the halves. So a router takes a rebuilt shard's word on its depth. That is safe even when the word is old, since the next call is told of the split again.

## Checks

`features_across_splits.py`, `backup_across_splits.py` and `recover_across_splits.py` run on real processes, and `TestRangeMutants` plants 15 bugs.
One more plant was not caught, and was dropped: a watch that keeps to the wrong shard. A wake-up is only a hint, so the consumers still got their jobs.

The backup check at first missed keys, for a reason of its own. Its path led through a deleted directory, which files were read past and listings were not, so a series seemed to have only its first backup. That is mended too.
