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

**What is left.** A node with many keys may keep a quarter as much in changes, and its rescue takes that much longer. A parked shard drops nothing.
Small shards escape both the drop and the snapshot's rule, which have floors of 1 and 4 MiB. A model tester lost 3 to 6 of 32 shards that way, with 38 MB of keys, 18 MB of recent changes and one link of 16 Mbit/s.
That happened with the shipper running too, and in 0.10. It is open: `feed_costs_a_thin_rescue`.

**Test.** `TestOnlyALateBacklogIsGivenUpInAWave`, `TestASnapshotLeavesOutASpanOfDeletedRowsThatFillsItsTables`.
