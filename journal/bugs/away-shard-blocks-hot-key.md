# Transactions that waited for an unavailable shard kept a hot key from everyone

**Found by** a model-made test. Twelve callers kept retrying `MSET stock 1 cart 1`, with carts on a shard that had lost its majority. Others could then hardly write `stock`, whose shard was well.

**Cause.** Each attempt locked `stock` while it waited for the other shard, and the next took the lock as soon as it was free.

**Fix.** An attempt that a shard stalls gives its locks back, and the gateway notes that shard. Later transactions on it first wait for an empty write there, and hold nothing meanwhile ([trains](../trains.md)).

**Cost.** Each gateway still holds the key once, for 0.3 s.

**Test.** `test/faults/transactions/away_shard_blocks_hot_key.py`.
