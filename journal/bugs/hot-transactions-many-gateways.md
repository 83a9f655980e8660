# Behind hundreds of gateways, transactions on two hot keys collapse to zero

**Found by** a model-made test of what [hot-transactions-collapse](hot-transactions-collapse.md) left.

**How it showed.** That bug's orders came through 256 gateways, at three times the 121 and 134 a second that the keys allowed. In two runs, 0 and 0.4 a second were served after the first six seconds.
Most of the rest got `NOTAPPLIED` for a locked key. Service returned when the load ended. At half the capacity all were served, and one gateway served 144 of a capacity of 162.

**Cause,** from reading the code, and not traced. Each gateway lets two transactions at a key, so the leader's queue can hold 512, which is about four seconds of work. The leader serves the oldest first (`replica/locked.go`),
which is the one with no time left. All processes shared four cores, and some hundreds of errors named a leader that did not answer, so a lack of processors may add to it.

**Fix.** [Trains](../trains.md). A gateway has one place in a key's queue, and holds no lock until its turn is near. All its transactions on that key then go together,
so the longer the queue, the more each turn serves.

**Cost.** Each transaction waits for one turn of every other busy gateway.

**Test.** `test/faults/transactions/hot_transactions_many_gateways.py`, and `TestTicketsEndRefusals` in the simulation.
