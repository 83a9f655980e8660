# Unshipped changes cost a shard its rescue

**Found by** a model tester, on real processes (`backlog_loses_a_shard_despite_notice`).

**How it showed.** With the shipper away, a shard with 1 MB of keys kept 200 MB of changes. It was lost despite 30 s of notice, on links of 40 Mbit/s, or if the new machines had room for only 100 MB.

**Cause.** Changes are rows, and travel with the shard. A node could keep 4 GiB of them whatever its link, and nothing dropped them at a notice.

**Fix.**

- A node with few keys keeps only what its link sends in ten seconds.
- A leader whose majority has notice drops a backlog that has waited for 8 s and outweighs its keys. A live shipper's is younger, so a wave makes no gap in a feed that keeps up.
- Dropped rows stay in the tables until a merge. So a snapshot whose tables are mostly garbage leaves their span out.

The drop alone would have passed the script, and not the true case: an entry deletes 4,096 rows, so gigabytes of small changes need a thousand entries in turn. To drop them in one entry, and delete the rows apart from the log, is a new format that was not built.

**Cost.** A small cluster outlasts a shorter outage of its shipper: 1.25 GB a node with no stated link, where it was 4 GiB.

**Test.** `TestOnlyALateBacklogIsGivenUpInAWave`, `TestASnapshotLeavesOutASpanOfDeletedRowsThatFillsItsTables`.

## Small shards escaped both rules

**Found by** another model tester (`feed_costs_a_thin_rescue`), also in 0.10. With 38 MB of keys, 18 MB of recent changes and one link of 16 Mbit/s, 3 to 6 of 32 shards were lost, whether or not the shipper ran.

**Cause.** The drop and the snapshot's rule had floors of 1 and 4 MiB a shard, and both needed the changes to outweigh the keys. What costs a rescue is the sum over all shards, against the time that is left.

**Fix.**

- A snapshot measures the deleted changes by its tables' indexes, and leaves them out once they are a sixteenth of it. That covers a shipper that runs, and makes no gap.
- A leader drops late changes of over a sixteenth of its keys while the shard has no safe copy, and the node's shards that have none would need over half of the time left. That goes by the stated links, and after a quarter of the time by the pace too.
- It decides that before it adds a member, and not only in each upkeep. So the drop is in the log ahead of the first snapshot.

| Other way | Why not |
|---|---|
| Drop whenever a shard has no safe copy | A small cluster that is replaced at once would get a gap, though its rescue takes a second |
| Send the keys first, and the changes later or never | The best for the feed. But replicas would then differ in their rows, which the fetch, the trim, the split and the mend would all have to know. That is a new format |

**Cost.** More gaps: the rule allows a factor of two, so it also drops changes that would just have fitted. Such a snapshot is sent row by row.

**What is left.** Changes may still add a sixteenth twice over, and the last 8 seconds of a shipper that has just died. On links that are slower than stated, a quarter of the notice passes before the drop. A snapshot that is under way is not begun again, and the first does not wait for a drop of many entries.
With 45,000 small changes in one or two shards, about 5 and 9 of their 20 MB still travelled, and no shard was lost.

**Test.** `TestLateChangesAreGivenUpOnlyIfTheyMayCostARescue` loses 2 of 16 shards without the drop. `TestASmallSnapshotLeavesOutDeletedRowsUnlessTheyAreNegligible`, `TestThePaceOfFirstCopiesCountsOnLinksThatAreNotStated`.
