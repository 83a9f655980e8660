# A review of the faster paths

A review made by a model that wrote none of the code. It tested [shorter turns](trains-turns.md), writes as datagrams, the gateway's crew and anchors that return, on real processes.
The machine's load was 90 to 320 on 32 cores, so it judged answers and not speed.

## What held

| Aim | How | Result |
|---|---|---|
| Work across tags | Five records of `cross_history.py`, of two minutes each. Followers were also cut off from the nodes but not from the gateways. Shards split in four, from 8 or 16 to as many as 173. Three had ticks, and lost and repeated datagrams | 331,138 requests, and no promise broken |
| Plain commands and a connection's order | Two records of `history.py`: one with ticks and such datagrams, and one with failing gateways | 380,932 answered, and no promise broken |
| One voter's word | `test/faults/transactions/stale_voter_across_tags.py`: 20 kinds of change behind a stale voter | Three runs of three. It fails if the second round is ignored |
| Commits that name staged values | Transactions and scripts with values that name their keys, through splits, crashes of all nodes, a drain, `recover` and eight restores | About 13,000, with no wrong value. None was torn or lost in a restart or a backup |
| The crew | Slow readers, half-closes, dripped input, resets, `QUIT`, blocking pops, subscribers and a drain, with every byte compared. With TLS, with ticks on one processor, and under the race detector | No wrong byte, race or leak. A drain answered every write that it applied. Two runs had timeouts, as one of `d081d96` did. Run in turn, neither build had any |
| An anchor that is away | Eight waves. It returned before, during, after or never, on its own disk, an old one or none. Links were not limited | Every shard was healthy and anchored again without `recover`, and no write was lost |

## What it found

**A write that is lost as a datagram waits 0.6 to 1.1 s.** With ticks, and a fifth or more of the datagrams dropped, 55 of 4,387 calls took over 0.3 s. At `d081d96` 7 of 4,995 did. That was one run each, and no call failed or applied twice.

**Recovery after splits is too rare in the simulation:** one seed in sixteen goes beyond the promise. With every seed made to, 4 of 300 failed. Two were faults of the simulation, and two were bugs of hollow replicas:

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A node held two replicas of the same hashes | A kept replica had heard of a split from its removal. A snapshot from before the split then replaced it, and it still left a hollow child | A snapshot leaves hollows only up to its own depth | `TestASnapshotLeavesNoHollowAmongItsOwnHashes` |
| A recovered child stayed degraded, and the status blamed another history | The recovered parent replaced an old replica, which left a hollow that the child's recovery had never seen | A replica that a recovery has overtaken leaves none. The plan already counted on no such vote | `TestAReplicaThatARecoveryOvertakesLeavesNoHollow` |

Counting the forebear's members as seen would also have mended the second. But lost machines that returned would then have had the child's only rows deleted.
With the fixes, 700 such seeds of 700 passed.
