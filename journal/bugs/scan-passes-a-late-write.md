# `SCAN`, `KEYS` and `DBSIZE` did not wait for a write that was given up

**Found by** a model-made reading of the guarantees, which excepted them.

**How it showed.** By reading, a key could appear after such a read had missed it, though its write had been given up at the same gateway before.

**Cause.** They name no tag, so they passed the fences of both the router and the connections.

**Fix.** They wait for those on every tag, and so do `RANDOMKEY` and `INFO keyspace`.

**Cost.** A shard that cannot settle such a write holds them up, as it does a read of that key.

**Test.** `TestAReadOfAllKeysWaitsForWritesThatWereGivenUp`.
