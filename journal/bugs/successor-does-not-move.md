# `--successor` does not move go-redis or redis-py (open)

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** From 10 to 20 s after a gateway's `SIGTERM`, every call of both failed.

**Cause.** By reading: redis-py gets no notice in RESP2, and ignores the port in RESP3. go-redis stops its handoffs at a gateway without the flag, and dials the old address for new connections.

**Fix.** Not tried.

**Test.** `successor_does_not_move.py`.
