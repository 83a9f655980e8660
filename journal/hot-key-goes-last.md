# A transaction's hot key goes last

It is model-made. The argument is in [the manual](../docs/replication.md#transactions).

## The problem

Once [short pipelines took no lock](rounds.md), the main job's transactions were left: 5% of its writes are in a `MULTI` of two. In a full cell about 45 a second want the hottest key, and each locks it for a saved round and a round trip, 15 to 30 ms or more.
So the key is nearly always locked. Its 3,000 other requests a second wait, and the transactions queue until they fail.

## The idea

A train commits with its last try. So a shard that gets its try after all the others have saved theirs can apply it at once, and needs no lock.
The try takes its own `Show` or `Decide` along as a rider. That needs no new kind of step or entry, and a node of 0.9 passes the rider over and locks as before.

It costs a third saved round, and the other keys stay locked for two. So only a train that has a ticket does it, and only if one shard is more crowded than all its others together.

## Figures

The simulation's uneven cell, with 64 gateways and 6,000 requests a second in pipelines of up to four: `go test ./internal/lab/detsim -run TheTailOfPipelines/true,rate=6000 -pipeline-table 1 -v`.
One seed, and p99s in ms. Without transactions the p99 is 111. A share of 0.1 is about 25 transactions a second on the hottest key.

| Way | Share 0.1: other pipelines | Those with a transaction | Share 0.4: others | With one | Of those, failed |
|---|--:|--:|--:|--:|--:|
| All tries together | 184 | 326 | 374 | 3,378 | 3.3% |
| Last, if just one shard is crowded | 112 | 172 | 397 | 3,512 | 3.8% |
| Last, the most crowded shard | 114 | 170 | 423 | 3,431 | 3.3% |
| That, and never wait in its queue | 117 | 185 | 228 | 407 | 0 |
| **That, and leave its queue if it is long** | **114** | **170** | **266** | **436** | **0** |

On quiet hosts the first two rows are within 2 ms of each other.

- The queue was the second limit. It lets five trains take locks at once, and each waits for the slowest before it, though none of them will lock the key.
- Never to wait lost the signal: with no marks there, the shard did not look crowded.
- "The most crowded" was wrong for wide trains, which have many hot keys and then lock those for twice as long. Pipelines of up to 16 went from 54 to 253 ms on quiet hosts. Hence "more than all the others".
- I had planned that a leader would refuse ordinary tries on a hot key, since a gateway forgets a crowd after a second. The first column shows no need for that.

## What it costs

While the last try is unanswered, the gateway cannot take the others back. **If the hot shard loses its majority at that moment, the transaction's other keys stay locked until it returns.**
That used to take a dead gateway too. Any way that leaves the hot key unlocked has this, since only that shard knows the outcome.

Transactions on two equally hot keys, and scripts across shards, gain nothing.

## Why those locks cannot be freed sooner

Take a transaction on a shard A, which has saved its try, and the hot shard H, which goes away once the last try has been sent. There are two histories:

1. H saved the try, and showed its rows to a reader before it went. A must show its own.
2. H never got the try, or refused it. A must never show them.

The gateway and A have heard the same in both. `TestOpenBugKeysStayLockedWhileATransactionsHotShardIsAway` plays that pair.
Another model read this, and did not take it for a proof. It holds only once the hot shard applies without a lock, which was chosen for speed. So the bug stays open.
To abort safely in both, H would have to keep its rows from readers until somebody else had saved its vote. That is the lock which this design removes.

So the choice is between these locks and the first row of the table: with no fault at all, a p99 of 3.4 s and 3.3% of transactions failed. The locks are of the few transactions in flight, and only while a shard has lost its majority. They stay.

## Two attempts after release 0.10

Both keep the hot shard last, so its lock never waits for a slower shard. Neither was kept.

- [It always locks](hot-key-locks.patch). The gateway can then take the other tries back, and in the open test the other key is free.
- [It locks unless two transactions are ahead in its queue](hot-key-locks-unless-queued.patch). That leaves the bug to keys that are overloaded.

These are p99s in ms, of other pipelines and of those with a transaction. Each is one seed of the simulation, on code that has a better queue than the table above had. The main job is near a share of 0.2.

| Load | Today | Always locks | Unless queued |
|---|--:|--:|--:|
| Uneven hosts, share 0.1 | 62; 87 | 60; 89 | not run |
| Uneven hosts, share 0.2 | 59; 103 | 59; 98 | 60; 97 |
| Quiet hosts, syncs of 5 ms, share 0.2 | 37; 63 | 40; 68 | 38; 67 |
| Uneven hosts, share 0.4 | 68; 115 | 100; 326 | 120; 232 |
| `TestTransactionsOnAHotKeyDoNotCollapseOnSlowDisks` | under 400 | 2,307, and 3% fail | under 400 |

I had expected a lock to cost the main job much more than these 0 to 8%. But it has no headroom: at twice that rate the tail is up to three times as long, and beyond it transactions fail with no fault. A real cell's locks last longer than these.
The second patch costs nearly as much, and keeps the bug just where most transactions are in flight.

The reader also proposed that the hot shard run later requests on the prepared value, and only withhold their replies. That was not built. Those requests would wait as long as they do for a lock, and an abort would have to undo entries that are already in the log.
