# A full machine refused overwrites of the same size

**Found by** a model-made test of storage (`test/faults/space/same_size_refused.py`).

**How it showed.** On a full machine, `SET` of an equally long value, `DECR` and `HSET` got `NOTAPPLIED` for keys that had last been written some thousands of entries earlier.

**Cause.** A key's row holds its stamp as a varint, which lengthens with the log. That byte was taken for growth.

**Fix.** Saving a key that exists excuses the growth of its stamp. `RENAME` makes a new key, and can still be refused for that byte.

**What else was tried.** Nothing.

**Cost.** A full shard can grow by a few bytes for each key, once.

**Test.** `TestALongerStampIsNoGrowth` in `internal/redis/command`.
