# One process for a laptop

## The problem

The smallest spotkv was 12 processes under the simulated provider. `spotkv dev` should be one, ready within a second, with the same code behind every command.

| Option | For | Against |
|---|---|---|
| The gateway over an evaluator in memory, as in its tests | Quickest | Waiting, subscriptions, locks and tokens would need a second home, and nothing would be saved |
| A cluster of one node | One sync, and one copy on disk | Three pools is a constant of about 40 decisions, among them the gate on acknowledgements. A mode that turns it off could be turned on by a bug |
| **Five nodes and a gateway in one process** | No decision knows of it | Five times the bytes and the syncs |

## What it costs

On 24 cores at a load of 60, in eight starts:

| | Seconds until `ready` | Resident MB |
|---|--:|--:|
| A new directory, or none | 0.53 to 0.69 | 59 |
| After a stop or a kill | 1.26 to 1.47 | 65 to 88 |

**A restart misses the second.** Its nodes have new ports, and must find each other and elect. Founding skips the half second for which `init` listens for other seeds, since it has made the only one.
