# An overload of transactions collapsed a cell to zero, even if no two shared a key

**Found by** a model-made test of the core.

**How it showed.** `MSET` of 100 fresh keys on 256 shards, offered at about twice what the cell could do, was served at 0 a second after five seconds (`test/faults/transactions/wide_transactions_collapse.py`).
No answer was wrong. It was never released.

**Cause.** The router admits calls, and a transaction is some 80 of them. Its prepares queued for the window while the home's patience of 400 ms ran, and one that was refused wasted all the others.
Every retry prepared each shard again, so all the cell's work went on transactions that never reached a decision.

**Fix.** A transaction waits whole, before its first call, in its coordinator's line for the cell (`txn/gate.go`). That line's window counts shards, and follows how long the router holds calls back (`router.Result.Held`).
One that has waited half its hold is refused with `NOTAPPLIED`, and for the next 2 s lone ones wait only 150 ms. A transaction that waits 400 ms for one shard gives up its place, or those for a dead shard would fill the window.

With four cores of an overloaded machine, where eight clients got 79 and 72 a second, it served 99 of 236 offered and 95 of 430.

**What else was tried.** At first the window followed `Held` alone. That ended the collapse, but the window grew to 8,000 before the router held anything back, which was a second's work.
Service then swung between 10 and 179 a second, and up to 16 commands in a run ended as `UNKNOWN`. So a window above 2,048 also shrinks when calls take long in all. A smaller one does not, since a slow disk or a long way would then close it.

**Cost.** A transaction or an ordered batch is refused after waiting half its hold, where it was three quarters. Each takes its coordinator's gate lock three times, and each call has a `Slow`.
Where calls take over 160 ms for any reason, a gateway has transactions on about 2,048 shards in flight for each cell. The cost in speed without an overload was not measured.

**Test.** `TestAnOverloadOfWideTransactionsIsServedNearCapacity` in `internal/redis/txn` serves 0 of 30 a second without the gate. `TestTransactionsThatWaitForADeadShardHoldUpNoOthers` fails if slow ones keep their places.
