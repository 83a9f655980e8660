# A cut-over exited 0 without having shown that the sides are equal

**Found by** model testers, on real processes (`cut_over_skips_busy_keys.py` and `cut_over_beside_a_slot_migration.py` in `test/faults`). The streams and places were known from a model-made review.

| How it showed | Cause | Fix |
|---|---|---|
| A counter was 1 where the source had 1,152 | `--writes-stopped` compared nothing, and a full cut-over only the keys that had never matched | Both compare every key once writes have stopped. A follower by events also stops if the source takes writes and has sent no event |
| A new master acknowledged 650 writes after the cut-over | `CLUSTER NODES` does not show an atomic migration, and a master without slots was not fenced | Each master is asked for migrations before and after the comparison. Every server of the cluster is fenced, and one that cannot be stops the cut-over |
| Idle consumers and counts of deliveries were missing. `GEOSEARCHSTORE` stored other places or digits | A master does not pass the first on, and passes the second on as a command | Once writes have stopped, a stream or sorted set that has the right length and other contents is copied anew (`mend.go`). So is a key that is too large to compare |

**Cost.** Writes stop for a whole comparison. That grows with the data. `follow_live.py` has 50,000 to 58,000 keys, and its writes had stopped for 0.37 s (one run).
On a heavily shared machine they then stopped for 2.3, 2.4, 3.2, 3.7 and 6.4 s. The last failed its limit of 5 s. So the comparison now reads both sides at once, and seeks the cluster's extra keys meanwhile. Two runs then gave 1.8 and 2.4 s.
Comparing only the keys that were written meanwhile would be shorter for large, cold data. It was not built then: it would trust the stream or the events that are to be checked. [The source's tracking](../short-cut-over.md) has since made that possible.

**Still so.** Before the cut-over, reads of such a stream or search can differ from the source's. The follower cannot take the source's value then, since that may already hold writes that it has yet to replay.

**Tests.** `TestEveryKeyIsComparedOnceWritesHaveStopped`, `TestNoCutOverBesideAMigrationOfWholeSlots` (Valkey 9.1 and Redis 8.8), `TestAReplicaThatCannotBeFencedStopsACutOver`, `TestACutOverCopiesWhatAMasterDoesNotPassOn` and `TestASourceWithoutEventsIsNoticed`.
