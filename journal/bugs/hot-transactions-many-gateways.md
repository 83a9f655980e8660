# Behind hundreds of gateways, transactions on two hot keys collapse to zero (open)

**Found by** a model-made test of what [hot-transactions-collapse](hot-transactions-collapse.md) left.

**How it showed.** That bug's orders came through 256 gateways, at three times the 121 and 134 a second that the keys allowed. In two runs, 0 and 0.4 a second were served after the first six seconds.
Most of the rest got `NOTAPPLIED` for a locked key. Service returned when the load ended. At half the capacity all were served, and one gateway served 144 of a capacity of 162.

**Cause,** from reading the code, and not traced. Each gateway lets two transactions at a key, so the leader's queue can hold 512, which is about four seconds of work. The leader serves the oldest first (`replica/locked.go`),
which is the one with no time left. All processes shared four cores, and some hundreds of errors named a leader that did not answer, so a lack of processors may add to it.

**Fix.** None. Only the leader sees the whole queue, so it would have to refuse a transaction that holds no lock yet and would get this one too late.

**What else was tried.** Nothing.

**Cost.** Such keys need one hash tag.

**Test.** `test/faults/hot_transactions_many_gateways.py`, which is expected to fail.
