# An MGET across shards gave nil for a key that existed

**Found by** a model-made test of [the fix that caused it](mget-takes-locks.md), before either was released.

**How it showed.** One writer took and freed a lease together with a key in another shard. About 4% of `MGET`s of the two gave a pair that had never held (`test/faults/transactions/mget_misses_absent_key.py`).

**Cause.** The check of an absent key looks for its deletion in the layers of rows in memory. It went down them by their type. A proposed entry only embeds that type,
so the search stopped there, whenever a check that had met a lock ran while an entry was in flight. The fix's own test built its layers by hand.

**Fix.** The search goes by a method, which whatever embeds a layer has too.

**Cost.** None. In three runs, all 7,201 reads held together.

**Test.** `TestADeletionIsSeenBeneathProposedEntries`.
