# `--successor` did not move go-redis or redis-py

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** From 10 to 20 s after a gateway's `SIGTERM`, every call of both failed.

**Cause.** By reading: redis-py gets no notice in RESP2, and ignores the port in RESP3. go-redis stops its handoffs at a gateway without the flag, and dials the old address for new connections.

**Fix.** Every gateway now accepts the request for notices, so go-redis finishes its move.

redis-py cannot be moved for good: RESP2 has no way to tell it, and it dials the address that it was given. It fails alike when a Valkey is gone (`libraries_as_on_valkey.py`), and the manual says so.

**Cost.** None is known.

**Test.** `TestAGatewayWithoutASuccessorTakesMoversAndSendsThemNowhere`, and `successor_does_not_move.py`.
