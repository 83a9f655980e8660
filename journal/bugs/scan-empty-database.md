# One SCAN of an empty database asked every shard

**Found by** a model-made test of earlier testers' leads (`test/faults/commands/scan_empty_database.py`).

**How it showed.** With 2,001 shards, `SCAN 0` was one call of over 5 s.

**Cause.** A page must end where a cursor's slot does. Past its 256 shards, the call went on until a shard began on such an edge, since an empty shard always answered that it was done.

**Fix.** Asked from within a slot, an empty shard answers with that slot's end, and the page ends there.

**What else was tried.** The change to the shard alone: the gateway then went on anyway, as it does past deleted rows, and asked each shard twice.

**Cost.** None.

**Test.** `TestAScanOfAnEmptyDatabaseEndsItsPages` in `internal/redis/command`.
