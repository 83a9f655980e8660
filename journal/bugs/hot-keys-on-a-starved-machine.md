# Hot transactions through 256 gateways collapsed on slow or busy nodes (open in part)

**Found by** `hot_transactions_many_gateways`, on an overloaded machine. Eight clients got about 300 orders a second. Offered three times that, the cluster served 0 to 6.

**Cause.** An earlier reading said that the queue was longer than the hold, and that only a new protocol could help. A trace of every attempt showed that most turns were wasted, in four ways.

| Waste | Fix |
|---|---|
| An attempt took its locks with four others ahead. With turns of 100 ms its gateway took that wait for a stalled shard, and gave the turn up | The leader times its turns, and calls a turn near only within 100 ms, or for the next in line |
| A newcomer without a ticket slipped into one hot shard between two turns, was refused in the other, and gave the lock back | A leader refuses those while its queue is long |
| A leader keeps a mark waiting for 200 ms, and the gateway called 300 a stall. It then blamed every member, and each went alone | That wait does not count, and a slow round of marks blames nobody |
| A train ended when its oldest member's hold did, and the rest went to the back. With a backlog that was three times a second | The train keeps its place, takes on newcomers, and refuses only those that are out of time (`txn/wait.go`) |

A train that has waited for long also stops renewing its marks in shards where it is first, which had been most of its calls.

**Figures.** Orders served of 500 in the simulation, with frames of up to 20 ms and syncs of up to 40, on two seeds. There are about 140 turns.

| | 256 gateways | 32 gateways |
|---|--:|--:|
| Before | 82, 53 | 76, 62 |
| Leave the queue with 700 ms left | 14, 18 | 12, 9 |
| Refuse newcomers without a ticket | 64, 38 | 81, 55 |
| Near means two ahead | 70, 72 | 185, 193 |
| One ahead | 86, 95 | 311, 302 |
| One ahead, and refuse newcomers | 138, 144 | 289, 284 |
| Near by time, down to none ahead, and refuse newcomers | 64, 76 | 229, 233 |
| Near by time, down to one, and refuse newcomers | 128, 150 | 297, 300 |
| **That, and keep the place** | **141, 126** | **351, 354** |

On real processes the leader's two rules alone served 0.6 a second. Keeping the place made that 68 of a capacity of 310, and not blaming 87 of 263. Those were single runs at a load of about 100.
On four quiet cores, in turn: 74, 30 and 32 before, and 112 and 167 after, of capacities of 320 to 380.
The final code, in turn with the old, while the host stole from a third to nothing. Each figure is orders served a second, of that run's capacity:

| | Before | After |
|---|---|---|
| Four cores for all 262 processes | 6 of 42, 6 of 193, 31 of 353 | 45 of 116, 83 of 278, 147 of 408 |
| Eight cores | 50 of 53, 214 of 164, 451 of 421 | 297 of 142, 772 of 315, 1,652 of 521 |

So on four cores it serves a third of the capacity, and not the half that was the aim.

**Wrong guesses.**

- That the cure was to leave a long queue in time. By itself it made things far worse: more attempts reached the stage in which they stalled.
- That a train's plan could be made anew in place. An earlier attempt still had calls out, and indexed the new plan by the old one's places, which ended the gateway in one run of five. Each attempt now keeps its own.
- That a train could take on newcomers for as long as it waited. Each counted against the gateway's room for trains, so a model tester had a third of `MGET`s and `MSET`s on other keys refused (`hot_queue_stops_other_keys`). A train in a long queue now takes no room, and stops growing once it holds up one that cannot come along.

**Cost.** In a long queue a request is refused with 400 ms of its hold left. A transaction on other keys of that shard draws a ticket first.

**What is left.** A turn still serves one gateway. Where each has about one order waiting, 256 serve a quarter of what one does. The first seconds of an overload are poor too, while the queue forms.
Gateways could hand a hot key's orders to one of them, or a shard could put several tries in one entry. Either is a new protocol.

**Tests.** `TestNoTurnAtHotKeysIsWastedOnSlowNodes` had 82, 76 and 75 without the fix. `TestHotOrdersOnAnUnevenNetworkCountRightly` panicked with the shared plan. `TestOpenBugHotTransactionsCrawlThroughManyGatewaysOnSlowNodes` shows what is left.
