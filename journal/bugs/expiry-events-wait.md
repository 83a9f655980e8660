# Expiry events waited for deletions, and for other shards

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** No `expired` event came from a shard for 10 s after a set of a million members was deleted. With 100 leaders a node and 1,000 expiries a second, the median event was 2.4 s late.

**Cause.** Alarms shared the sweep's one list of garbage, and its pace of one step in 5 ms for a whole node.

**Fix.** Alarms have a list and a pace of their own, and go first.

**Cost.** While alarms keep all four of a node's sweeps busy, other garbage waits unless its shard is in debt.

**Test.** `TestExpiriesDoNotWaitForADeletion`, `TestExpiriesOfManyShardsDoNotQueue`, `expiry_events_wait_for_a_deletion.py` and `expiry_events_queue_by_shard.py`. The last held three times on a quieter machine, with medians of 0.01 to 0.10 s. At a load of 88 on 32 cores its median was 0.35 s, and it failed.
