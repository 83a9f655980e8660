# ioredis lost a `WATCH`, tore a `MULTI` or stayed with the successor at a gateway's restart

**Found by** a model-made test of clients and connectors.

**How it showed.** After `SIGTERM` to a gateway, confirmed increments were overwritten with no error, and half of a `multi({ pipeline: false })` was applied. Clients that had moved were never served again once the successor stopped, though their own gateway ran.

**Cause.** The gateway took ioredis for a safe mover, but after `MOVING` it replaces its configured address for good, and it may move between two queued commands. At any reconnection it also sends the rest of a transaction without the `WATCH` or `MULTI` before it. The manual's setting did not prevent that.

**Fix.** ioredis gets no `MOVING`. The manual has a function that runs such transactions on a connection that never reconnects. go-redis, valkey-go and node-redis were checked with a connection that is cut after the `WATCH`, and fail the transaction as they come. redis-py raises `WatchError`.

**The second fix.** A stopping gateway goes on reading a connection that has a `WATCH` or `MULTI` open, and closes it after the `EXEC`. One that stays open is closed after 13 s, so such a client makes the stop take that long.

**What is left.** A crash, or a broken connection. A gateway cannot mend the reconnection: on the new connection, a transaction that has lost its `WATCH` is the same bytes as one that never had one. So a program that calls `watch` on a reconnecting ioredis client is still exposed, as it is with Valkey (`test/faults/libraries/libraries_as_on_valkey.py`).

**Cost.** ioredis sees its connection close at a restart, and needs an address that outlasts the gateway. The function opens a connection for each transaction.

**Test.** `TestOnlyALibraryThatMovesSafelyIsSentToTheSuccessor`; `test/clients/node/lost_watch.js` and `lostwatch_test.go`; `test/faults/libraries/successor_ioredis.py`, whose transactions use the manual's function. `TestAStoppingGatewayClosesOnlyBetweenTransactions` and `ioredis_loses_watch.py` are for the second fix.
