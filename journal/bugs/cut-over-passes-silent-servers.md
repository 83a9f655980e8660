# A cut-over passed over servers that did not answer

**Found by** a model tester, on real processes.

**How it showed.** A partition parted a master from its replica, which Sentinel promoted. A cut-over beside the old master exited 0 without 200 of 300 confirmed orders.
A replica that was only down for a reboot came back without the fence, was later promoted, and took writes.

**Cause.** The cut-over fenced the servers that answered or that a master listed as alive, and said nothing of the rest.

**Fix.** It fails, before and after its comparison, while any server is silent that the follower has seen, or that the source's cluster takes for failed. That holds for `--writes-stopped` too.
Nothing can tell a dead server from one that is cut off, so it takes the operator's word, in `--retired`.

**What cannot be told.** Outside a cluster, a replica that was gone before the follower began is listed nowhere.

**Cost.** The operator must name each server that was replaced during the follow.

**Tests.** `TestASilentReplicaStopsACutOverUntilItIsRetired` and `TestAServerThatItsClusterTakesForFailedStopsACutOver`. In `test/faults`, `cut_over_misses_a_promoted_replica.py` and `cut_over_skips_a_down_replica.py`.
