# A retired cluster served stale reads, kept its waiters, and called itself master

**Found by** two model testers, on real processes.

**How it showed.** Ten seconds after a planned cut-over, the first region still returned a deleted cart. Workers in `BRPOP` waited there for ever, and `ROLE` and `INFO` said master. A cluster that followed also served stale reads to anybody.

**Cause.** A shut shard refused only writes, and did not tell a retired cluster from one that follows. The role was a constant.

**Fix.** A shut shard refuses every command that shows keys, with `MASTERDOWN`. One that follows answers a body that carries the connection's `READONLY`, as a bit in its header.
A waiter's watch is renewed every two seconds, meets the refusal, and wakes its client. A gateway asks a shard for the role, once a second at most, and only when a client asks.

**What else was weighed.** Gateways could poll the stage, and refuse reads themselves. That needs no change on the wire. But a gateway that starts while the polled shard is down would serve stale reads, and after a cut-over each would refuse until its next poll.

**Cost.** A program that reads a following cluster must send `READONLY`, from format 9 on. The Go client cannot. A retired cluster's keys can be read only by `backup` or `export`.
While a shard is down, one `INFO`, `ROLE` or `HELLO` a second may wait 250 ms.

**Subscribers** at first stayed connected and heard nothing, so they never dialled the address that the application had been given since. A retired shard now answers a gateway's renewal as if messages were missing, which cuts them off.
That needs nothing new of gateways. `TestARetiredClusterCutsItsSubscribersOff` and `retired_cluster_keeps_its_subscribers` show it.

**Tests.** `TestAShutClusterAnswersReadsOnlyWhileItFollowsAndIsAsked`, `TestARetiredClusterWakesItsWaitersAndIsNoMaster`, `retired_region_serves_stale_reads`, `retired_cluster_says_master_in_hello` and `retired_cluster_looks_alive`.
