# After a silent loss, idle shards' elections crowded out those that requests waited for

**Found by** a model tester, on real processes (`test/faults/limits/silent_loss_election_storm.py`).

**How it showed.** Nodes with thousands of replicas, on hosts that often pause, lost a pool without notice. Writes then failed for five to fifteen seconds.

**Cause.** A waiting request's pre-vote queued behind those of idle shards. Replicas that awaited a turn were visited in every tick. And the pace of campaigns and promotions rose with their number, however late the cell's answers were.

**Fix.** Such a pre-vote leaves at once, waiting replicas rest, and all the idle work draws on one allowance that follows the cell's round trips. [The decision](../background-work.md) has the figures.

**Cost.** On hosts that are always late, a node mends as few as 40 idle shards a second, and 75 that are down to three voters.

**What is left.** With 5,100 replicas a node and one very starved survivor, a few writes still fail in some runs (`silent_loss_on_denser_nodes`).

**Tests.** `TestAWaitingRequestsPreVotePassesThoseOfIdleShards`, `TestReplicasThatAwaitATurnAreNotVisitedInEveryTick` and `TestIdleCampaignsSlowDownInALateCellHoweverManyWait`.
