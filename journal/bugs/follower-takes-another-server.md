# The follower left its source for a stranger, an old master or another cluster

**Found by** two model testers, on real processes (`follow_takes_a_stranger.py`, `cut_over_from_the_old_master.py` and `follow_ignores_second_source.py` in `test/faults`).

**How it showed.** The cut-over said that no key differs and exited 0, with another server's keys. It fenced that server, and the source went on taking writes.

**Cause.** Every server that a part had ever had, and the master of each, got a rank. The best that answered won. So a silent source lost to any of them, an old master beat the one that was named, and epochs of different clusters were compared.

**Fix.** Nothing is ranked (`succession.go`). Claims come only from the named addresses, the last master, and the replicas that it had when it was last seen. Two claims stop the tool.
One is accepted if it shares the history, or if the name and the last master both lead to it. A comparison also stops if any former server of the part is a master, or a named address is unknown and silent. Every command prints its masters.

**What else was weighed.** Storing a cluster's node ids: they outlast `CLUSTER RESET`, and plain servers have none. Requiring a successor to have every write that the cluster has: most real failovers under load fail that.

A replica that is detached while no follower runs, beside a master that cannot be reached, looks exactly like a failover. So a follower that starts takes a former replica only if it is named, or its old master or cluster points to it.
And a cut-over refuses while [any server is silent](cut-over-passes-silent-servers.md), until the operator names it in `--retired`.

**Cost.** If a replica leaves a live master, and that master goes without pointing to it, the operator must name the new one. A former replica that is now a master for another use bars the cut-over until it stops, or the follower starts `--afresh`.

**Tests.** `succession_test.go`, on real servers, a Sentinel and two clusters, with two planted bugs, and those scripts.
