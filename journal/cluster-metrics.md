# The cluster's metrics have a path of their own

## The problem

Alerts need figures for the whole cluster, such as parked shards. Only planners know them, each for its cell, and any
node may become one.

## Options

The costs are counts for 2,000 nodes in 16 cells, scraped every 15 s.

| Option | Questions to planners | Flaw |
|---|---|---|
| Every process puts them in `/metrics` | 2,100 a second, each a walk over 12,500 shards | The walk runs on a thread that also serves requests |
| Each planner exports its own cell | None | A dead cell exports nothing, so the sum of unavailable shards stays 0 just when it matters |
| Any process serves `/metrics/cluster`; three are scraped | 3 a second | One more scrape job |

## The choice

The third. It shares its code with `spotkv status` and the status page, so the three cannot disagree, and a cell that does
not answer counts as unavailable. Machines wanted is withheld in that case, since an autoscaler would shrink the fleet to
fit the part that answered.

A node's own figures come from a reading that its thread publishes once a second. Asking the thread at each scrape would
let the open `/readyz` queue work for it, and would hang when the thread does. The age of the reading is the health check.
