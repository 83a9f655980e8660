# A node is ready once a machine can be spared

**The problem.** Kubernetes, Karpenter and instance refreshes stop the next machine as soon as the new one passes `/readyz`.
That passed about 2 s after a start, whatever the shards' state. A model-made review replaced six nodes so, each with 256 s
of copying and a notice of 30 s, and lost 8 of 120 shards for good. Gated on `spotkv wait`, it lost none.

**The choice.** A node that starts asks the planners for the status that `spotkv wait` reads, and is ready once each cell has
been healthy in one of them. It never asks again. The logic is `core/node/readiness.go`.

| Question | Options | Chosen, and why |
|---|---|---|
| Which probe? | A new path, or `/readyz` | `/readyz`. A new path is safe only for those who have read about it |
| Who says so? | A flag in the planner's acknowledgements, or the operator's `StatusQuery` | The query. The flag is cheaper, but in the rollout that brings it the planner is old, so the query would be needed too |
| What counts? | This node's replicas have caught up; every shard is healthy; every shard has its standby too | Healthy. A new node has no replicas, so the first holds at once. Standbys need a sixth pool, and their lack costs no copy |
| Which cells? | Its own, or all | All, one after another, each once. The first plan was its own. But `planner.ChooseCell` draws a newcomer's cell at random, so the machine that it replaces was often in another. To want all healthy at one moment might never end in a large fleet |
| How fresh? | Healthy for 3 s on end, or any status asked for 3 s after the start | The second. The last machine was stopped before this one started, so one late status shows that loss |
| Later faults of others? | Unready while it hears too few of its cell, as before; or ready | Ready. Orchestrators remove unready machines first, and those would be the survivors. A node cannot tell being cut off from being left alone, so it stays ready then too, and says so in its log and in `spotkv_node_silent_peers` |
| The override? | A command that tells a running node, or a flag | `--ready-when=joined`. A command would need a message, and would have to be repeated for every node of the rollout |

A node that its planner does not hear is not ready either. Otherwise a rollout of a wrong `--advertise` would go on until the cell ran out of pools.

**Measured** with `test/faults/operating/rollout_by_readiness.py`: six nodes, 24 shards, 12 s of copying a node, and a notice of 3 s.

| New nodes | Result |
|---|---|
| `ce999f9` | The third machine was to be stopped while 18 of 24 shards had four safe copies |
| This change, replacing nodes of `ce999f9` | Five safe copies at every stop. Ready after 4, 11, 10, 10, 13 and 10 s |
| The same with the review's 120 shards, 256 MB and notice of 30 s | Five safe copies at every stop, and all 32,000 keys read. Ready after 4, 134, 77, 98, 86 and 92 s |
| Twelve nodes in two cells, eight of them replaced | Five safe copies at every stop. Ready after 17 or 18 s |

**Cost.** A start takes about 3 s longer to be ready, and half a second for each further cell. A waiting node asks for one status a
second at first, and one in 8 s after two minutes. That load was not measured in a large cell. One shard that stays degraded, in any cell, holds up
every rollout until it is mended or overridden, which is the purpose.

**Limits.** An orchestrator that stops several machines at a time, or takes no notice of readiness, is not made safe. Nor is one that
starts the next machine well before the last has had its signal.
