# redis-py applied a transaction twice at the settings of the manual

**Found by** a model-made test of clients and connectors.

**How it showed.** With the connection lost after `EXEC`, `transaction()` ran its `INCR` twice and reported success.

**Cause.** redis-py reports a connection that is lost during a `WATCH` as a `WatchError`, and its loop starts again. To the gateway that is a new transaction. The manual also said to retry after `NOTAPPLIED`, without saying that the `WATCH` has ended.

**Fix.** The manual gives a loop that starts again only after a real conflict, and says to retry from the `WATCH`.

**What else was tried.** Nothing. No setting of the library turns this off.

**Cost.** Applications must use that loop.

**Test.** `test/clients/python/lost_exec.py` takes the loop from the manual and drops the reply to an `EXEC`. With the loop of redis-py 7.4 itself the count ends at 2.
