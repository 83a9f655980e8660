# A transaction gave way twice between two equally hot keys

**Found by** CI, as a failure of `TestGatewaysThatWantTheSameKeysTakeTurns`. The test was then given three fixed orders of goroutines, none of which shows it.

**How it showed.** Sixteen gateways each raise the same two counters. None may give way more than twice. In 8 of 400 orders one did so three times. That costs time, and no answer.

**Cause.** A transaction [leaves the queue of its most crowded shard](../hot-key-goes-last.md) if that queue is long, since its last try takes no lock.
A queue's count stops at five, so five against four passed for "more crowded than all the others". But with queues so even, most others send their tries together and lock that key. The one that had left was then refused.

**Options.** The orders are the test's. The tail is `TestTheTailOfPipelines` on uneven hosts with a share of 0.4, on seeds 1 to 12: the p99 of the pipelines with a transaction, in ms.

| A transaction stays in a long queue | Gateways that gave way 1, 2, 3 times | Median and worst p99 of the seeds | Failed |
|---|---|--:|--:|
| After two conflicts, as before | 3,651, 2,741, 8 in 400 orders | 159, 539 | 0 |
| After one, as its comment said | 6,400, 0, 0 in 400 | 169, 1,644 | 7 |
| After one, if over two are ahead of it elsewhere | 3,643, 1,136, 21 in 300 | Not run | |
| **Also whenever over two are ahead of it elsewhere** | **36,520, 11,480, 0 in 3,000** | **168, 581** | **0** |

The second row was my first guess, and is the best in this test. But a gateway forgets a crowd after a second, so a first conflict is common on one hot key, and those transactions then waited in its queue.

**Cost.** None that twelve seeds can tell from chance: five were better, six worse, and one the same.

**Test.** The same test, with the same bound, now plays 20 orders. Order 16 fails without the fix. `-orders` asks for more.
