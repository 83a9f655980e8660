# Rails kept stale values

**Found by** a model-made test of the third release on real processes.

**How it showed.** After `write_multi`, Rails read the old values (`test/faults/libraries/rails_write_multi.py`).

**Cause.** `MSET` across hash tags was refused, and Rails hides that error.

**Fix.** Commands take keys of any tags, and are atomic.

**What else was tried.** See [transactions.md](../transactions.md) and [checking-transactions.md](../checking-transactions.md).

**Cost.** It needs cluster format 3. Such a command takes locks and several rounds.

**Test.** `TestAConnectionsCommandsTakeEffectInOrder` and `TestWatchGuardsKeysOfSeveralTags` fail if the gateway keeps to one tag. `TestTransactionMutants` plants bugs in the protocol.
