# Transactions on two hot keys collapsed to zero under a small overload

**Found by** a model-made test of the core.

**How it showed.** Orders of `MULTI; INCR user; DECR item1; DECR item2; EXEC` were offered at 1.5 or 3 times the 100 a second that the two keys allow. Within seconds none was served, and each got `NOTAPPLIED` after 2.3 s
(`test/faults/transactions/hot_transactions_collapse.py`). No answer was wrong. It was never released.

**Cause.** Nothing limited the queue for a lock, so it grew to a whole hold. Leaders serve the oldest first, which was the one with no time left. With two keys it needed several turns, and ran out of time holding one.

**Fix.** A lone request that has met a conflict takes a place in its coordinator's line for the keys that it has in that shard, and so does each write that names such a key meanwhile (`txn/gate.go`, `txn/places.go`).
Two go on at a time. The others hold no lock and cost the nodes nothing, and are refused with `NOTAPPLIED` while they still have half their hold. The leaders' rules are unchanged.

With four cores of an overloaded machine, where eight clients got 96 a second, it served 84 of 286 offered.

**What else was tried.** Nothing.

**Cost.** A burst on one key that takes over half a hold to clear is partly refused, where it had a whole hold. A conflict does not name its key, so a request queues for up to 16 of its keys in that shard.
The lines are each gateway's own: a leader's queue is still two for each gateway, so [hundreds of gateways on the same two keys still collapse](hot-transactions-many-gateways.md).

**Test.** `TestAnOverloadOfTwoHotKeysIsServedNearCapacity` in `internal/redis/txn` serves 0 of 66 a second without the gate.
