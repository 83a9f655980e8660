# A leader that refused every request was called healthy

**Found by** a model, by reading, while it made [replicas halt by themselves](halt-of-clones-lapses.md).

**How it showed.** A node takes no request while its twin is of another history. In the simulation the status still called all four shards healthy.

**Cause.** The planner knew only of the halts that it had ordered itself.

**Fix.** A node's report names the shards that it leads and refuses. The status calls those unavailable, and says why. Plans do not use that word, so it cannot renew a halt. It needs format 9.

**Cost.** None while no second history is heard.

**Test.** `TestAShardThatRefusesRequestsBesideATwinIsNotCalledHealthy`, which failed before.
