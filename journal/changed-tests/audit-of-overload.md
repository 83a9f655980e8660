# The audit's tests of overload

CI does not run these, and two had stopped fitting the product.

| Test | What happened | The change |
|---|---|---|
| `TestOverloadRefusesCleanly` | It failed as unfinished. Nodes with a quarter of a processor now served all 8,000 callers, so none was refused | Nodes get a twentieth, also in the other two tests that need an overload. The limits are as before |
| `TestOverloadDuringASilentLoss` | 48 of 57 refusals of pipelines came before three quarters of a hold, from 151 ms on | The least wait for pipelines is that of lone commands, 140 ms |

**The second change is weaker, because the promise is.** A gateway now [refuses pipelines after 150 ms](../../docs/gateway.md#overload) once their backlog would outlast a hold, as it does while a lost pool's shards elect.
The first test keeps the longer wait. Both now also require that pipelines are served more often than refused.

The same runs found two faults of the product, which were mended in place of the tests: refusals after 100 ms, and a node's window that shrank until 50 callers in closed loops were refused.
