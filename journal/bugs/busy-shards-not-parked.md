# With large rows written in many shards, some were neither moved nor parked

**Found by** a model-made test of the fixes to replication. It is what [overload-not-parked](overload-not-parked.md) left.

**How it showed.** Sixteen clients repeated a `COPY` of 4 MB on links of 100 Mbit/s, and three of five spot machines got 30 s of notice. Two or three of 16 shards lost their majority (`test/faults/waves/busy_shards_not_parked.py`).

**Cause.** Each leader bounded only its own queue, which is empty once its three quickest voters have an entry. A node's shards together kept up to 50 MB on their way, each to four others.
Copies crawled, commits took so long that leaders stepped down, and their successors found followers that needed snapshots.

**Fix.** A node counts its large writes until every voter has them (`replica/flights.go`). On a link that proves thin it bounds them for all shards together. While a machine of the cell is doomed,
they take turns, and the link rests after each. Small writes, and a shard's first large write in 15 s, are never refused for this.

**What else was tried.**
- Taking turns only while a shard had under three staying voters, or a doomed leader. The load came back in full at the first promotion, with doomed voters still to replace. After the deadline six or seven shards were degraded, and some had no leader.
- Judging the link only once a write had arrived, and only on nodes that share a shard with a doomed machine. The script passed, but a new leader on a quick link put 150 MB on its way to the thin voters that stayed.
  So a stated rate is now believed at once, a write counts as slow while it is still on its way, and any notice in the cell counts.

**Cost.** While a machine of the cell is doomed, a steady load of large writes that fills a link gets about an eighth of its rate, where a quarter or a fifth is possible. The rest is refused as busy and held by the gateway.
With one slow voter, that can also happen on a link that is not full.

**Test.** The story `large_writes_leave_the_link_free`. It has one shard, so only the script shows the sharing.
