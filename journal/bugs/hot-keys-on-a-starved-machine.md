# Hot transactions through 256 gateways collapse on an overloaded machine (open)

**Found by** `test/faults/transactions/hot_transactions_many_gateways.py`, at a load of 110 to 190 on 24 cores. It served 0 to 4 a second in three runs of four, where eight clients had got 26 to 120. `d081d96` failed three of three beside it.
On eight cores of its own it passes.

**Cause.** It shows in the simulation too, with syncs of up to 40 ms and frames of up to 20 ms. Of 500 orders in 14 s, one gateway serves all, and 256 serve about 70.
Each gateway needs a turn, and has about one order for it, so no more are served than there are turns. The queue is then longer than the hold, and most attempts run out of time in it.
Of the rest, more time out with a lock taken than commit. And a gateway remembers a crowd for only a second, so most orders first come without a ticket, and take a lock that they must give back.

**What was tried.** All on one seed, with 256 gateways. The figures are the trains that committed in 14 s.

| Syncs of up to | 8 ms | 20 ms | 40 ms |
|---|--:|--:|--:|
| Today | 482 | 164 | 54 |
| An attempt leaves the queue once it has under six typical rounds left | 476 | 173 | 57 |
| Or at half of its hold | 450 | 76 | 19 |
| A crowd is remembered for 30 s | 499 | 149 | 67 |
| Six rounds and 30 s together | 498 | 179 | 66 |

The last row has up to about a fifth more. With 32 gateways and 40 ms it has a third fewer, 31 against 47. So none was kept.

**Left to try.** Only fewer turns can help: gateways could hand a hot key's orders to one of them, or the shard could put several gateways' tries in one entry. Either is a new protocol.

**Test.** `TestOpenBugHotTransactionsCrawlThroughManyGatewaysOnSlowNodes`, which does not depend on the machine's load, and `hot_transactions_many_gateways.py`.
