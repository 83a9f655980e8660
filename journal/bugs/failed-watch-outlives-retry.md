# The retry of a failed `WATCH` ended in `EXECABORT`

**Found by** a model-made test of clients and connectors.

**How it showed.** A `WATCH` got `NOTAPPLIED`. The client repeated it on the same connection, as the manual said, and it succeeded, but `EXEC` was refused.

**Cause.** Only `EXEC`, `DISCARD`, `UNWATCH` and `RESET` made a connection forget a failed `WATCH`.

**Fix.** The same `WATCH` does too, if it succeeds with nothing but `PING` or other `WATCH`es between. For every other retry the manual says to send `UNWATCH` first.

**What else was tried.** Letting any later `WATCH` of the same keys do so was rejected: a client that ignored the error may have read them meanwhile, unguarded.

**Cost.** A connection that goes back to a pool after a failed `WATCH`, without `UNWATCH`, still [fails one unrelated transaction](failed-watch-in-a-pool.md). The gateway cannot tell that from a client that ignored the error.

**Test.** `TestRepeatingAFailedWatchMendsItsTransaction`; `test/faults/transactions/failed_watch_outlives_retry.py`.
