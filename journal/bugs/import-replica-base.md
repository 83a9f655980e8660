# A replica's AOF base was imported as whole

**Found by** a model-made test of the third release on real processes.

**How it showed.** The import succeeded with half of the keys missing (`test/faults/imports/import_replica_base.py`).

**Cause.** A base was recognized by its setting `aof-base`, which is 0 on a replica of Valkey 9.1.

**Fix.** The import also goes by the file's name, and by a manifest beside it.

**What else was tried.** See [importing.md](../importing.md#sound-files-that-hold-only-a-part).

**Cost.** None. A base that was both renamed and moved still cannot be told from a snapshot.

**Test.** `TestTheBaseOfALogIsRefusedThoughItDoesNotSaySo`, which fails without the check.
