# A worker found an id before its order

**Found by** a model-made test of the third release on real processes.

**How it showed.** In 323 of 5,747 reads, an id was in its queue before the order that the same pipeline had written first (`test/faults/transactions/across_tags.py`).

**Cause.** A connection's commands kept their order only within a tag.

**Fix.** They pass through one queue, and leave it as a plain call or as a batch.

**What else was tried.** See [one-redis.md](../one-redis.md).

**Cost.** Pipelines across tags are slower, unless the client is named `unordered`. It needs cluster format 3.

**Test.** `TestAConnectionsCommandsTakeEffectInOrder`, which fails without the queue.
