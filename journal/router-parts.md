# The router's machines and routes are types of their own

`Router` had 136 methods, and any of them could reach any field. Sorting them by what they touch gave three layers, each of which needs only those below it.

| Type | Knows | Methods |
|---|---|--:|
| `fleet` | Machines: whether each answers, how promptly, its time, and the budget for pings | 26 |
| `directory` | The map, routes and leaders, and whom to ask | 27 |
| `Router` | Calls: windows, lanes, polls, fences and resends | 83 |

Only one call went upwards: a new leader releases its shard's lanes. That is now the callback `elected`. Embedding the lower types would have kept every call site, but would have hidden the layers again.
Polls and fences were left in `Router`. Both end calls and start them, so as types they would only call back.

## An overtaken write is a reaction

`Overtaken` was resent at once and for free. Delay causes it, and a node's tags share 4,096 groups, so it made more work just when a cell was slow.
In a model whose leader sends every write back, 1,000 writes are now repeated under 256 times in a second (`TestOvertakenWritesAreRepeatedWithinTheBudget`).

The repeat leaves the last quarter of the budget to the pings that find a dead node. Without budget the write waits in its shard's lane, which each success shortens by two.
The cost is that the shard's other writes then join that lane. It was not measured on a hot key behind many gateways.
