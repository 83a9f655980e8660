# A revived shard that splits, or changes its members, beats the true one

**Found by** a model tester, who tried the [fix for moved shards](old-disks-of-a-moved-shard.md) on real processes. `92107043` has it too.

**How it showed.** Images of six machines, older than all of the shards' present ones, started behind a cut, and elected. Their shards then split, or went through twelve cancelled drains. 30 s after the cut had healed, 27 to 60 of 60 keys had overwritten values, and the status was healthy.

**Cause.** Two histories were compared by their configurations' versions alone, and nothing spoke against a child that only the revived shard had made.

**Fix.** A configuration lists its last eight [revivals](../../docs/replication.md#when-too-few-are-admitted), and `cluster.History` compares by those. Planners, gateways, removal notices, answers to a starting node, strays and snapshots all use it.
A planner's verdict spreads with the atlas, and each node deletes the former self and its children. Planners then begin afresh, and a gateway that had gone by the former self forgets its splits.

**What else was weighed.**

| Remedy | Why not |
|---|---|
| Halt both for an operator | Anyone's old snapshots would stop a sound shard |
| Fence the revived machines | They may hold true replicas by then |
| Have the true shard leap past the other's version | It would have to repeat the other's splits too |

In the simulation the images' planner copied a former self to true machines in the half second before the verdict. So a replica refuses such a snapshot by itself.

At first a revival was listed only with the next change. A former self that changed nothing then left its rows on a voter that the shard still had, in 5 of 16 simulated runs. Its first leader now lists it at once.
A seed then had a child list revivals without end, since it went by its parent's higher term. A leader's own change now counts in any term (`TestALeaderListsItsRevivalOnceInAnyTerm`).

**Cost.** About 15 bytes for each revival, in configurations, reports and routes. One is listed whenever a leader that has restarted makes the shard's next change, and a restart of all voters costs an entry. The atlas keeps up to 1,024 verdicts for each cell.
What the former self confirmed is deleted, with an error in the log. It needs format 7, and a gateway of 0.8 that has taken a former self's route must be restarted.

**Test.** `TestAFormerSelfThatOutgrowsItsShardIsDeleted` and `TestAVoterThatHasServedAFormerSelfIsReplaced` with three plants, `TestASurvivorOfTheShardHaltsItsFormerSelf`, `TestAFormerSelfRemovesNoReplicaOfItsShard`, `TestAParentSpeaksAgainstAChildOnlyIfItHasNotSplit`, the tests of `cluster.History`, and `test/faults/copies/former_self_wins.py`. Within a cell, [a challenge](former-self-outlasts-its-revivals.md) now covers format 6. Tidings name no members, so it does not reach between cells: `TestOpenBugBelowFormat7TheHigherVersionWinsBetweenCells`.
The first form of this fix [could delete the true shard](verdict-on-the-true-shard.md).

**Since then.** Only disks that are reverted in place still elect, and then both histories halt ([copies never elect](../copies-never-elect.md)).
