# Given seeds of two clusters, a program took whichever answered first

**Found by** a model-made test of the operator's tools (`test/faults/backups/restore_two_clusters.py`).

**How it showed.** `restore --existing overwrite` rolled back a write in the live cluster in 11 of 20 runs, with an exit of 0. A gateway with such seeds served the old cluster in 10 of 20 starts.
With one DNS name that had an address in each cluster, `status`, `drain`, a gateway and a new node all went ahead.

**Cause.** A router binds to the first answer, and a new node enters the first cluster that welcomes it. The operator's commands compared answers, but stopped once they had as many as there were seeds, and a name is one seed.

**Fix.** `transport.ClusterOf` asks every address of every seed, and fails if two clusters answer. `dispatch.Dial` calls it before it returns, which covers gateways, Go clients and the commands that move data.
A node that is in no cluster holds back the first frames from one until it has asked, and then hears only its seeds' cluster (`server/seeds.go`). The operator's commands count a name's addresses.

A seed that is dead cannot be asked. If only seeds of the wrong cluster answer, nothing shows that it is the wrong one. A process never changes cluster afterwards, and logs a later answer from another.

**What else was tried.** Having a node ask before it listens was considered. Founders that list each other would all find closed ports, and join unchecked later.
The first form held the frames themselves, which the loop reuses after each step. The race detector found that in `TestANewNodeJoinsThoughASeedIsSilent`, and the node now holds copies.

**Cost.** One more connection to each address at a start, unless a client has only one. A seed that drops packets delays a start or a join by 0.9 s, and one that accepts and stays silent by 3 s, or by half of what a Go client's context has left.
A stale seed whose address now belongs to another cluster with the same secret stops a start.

**Test.** `TestSeedsOfTwoClustersAreRefused` in `dispatch` and in `admin`, `TestASilentSeedStopsNoStartAndChangesNoCluster`, `TestANewNodeRefusesSeedsOfTwoClusters`, `TestEveryAddressOfANameIsAskedForItsCluster`;
`test/faults/operating/gateway_two_clusters.py`, `name_of_two_clusters.py` and `restore_two_clusters.py`.
