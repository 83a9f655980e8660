# A shard that is left with one pool keeps one copy (open)

**Found by** [an independent, model-made test of waves](../waves-review.md).

**How it showed.** All five pools got notice, beside three idle machines of a sixth. Each shard parked on one of the three. When one then died, 5 of 12 shards had no copy. That is far beyond one pool and one crash, but the other two had room and time.

**Cause.** By reading: a shard has one member in a pool, and a parked shard has a leader, so nothing is [salvaged](../last-copies.md).

**Fix.** None yet. A shard that saves no writes keeps its salvaged copies, so a lone parked voter could hand one to another machine of its pool.

**What else was tried.** Nothing.

**Test.** `test/faults/one_pool_keeps_one_copy.py` is expected to fail.
