# Old disks of a cell revived shards that had moved

**Found by** a model tester, on real processes.

**How it showed.** Six machines were imaged, drained into a second cell, and started from the images. They elected leaders for their old copies, and kept them.
A gateway that was cut off from the second cell for 5 s used those, and lost about half of its confirmed writes.

**Cause.** There were three.

- A starting node asked only its own cell, and only about its disk. After a second it took silence for consent.
- A planner deleted a shard's former self only if it had the shard itself.
- A gateway took an older route once its own led nowhere, and never compared an answer's configuration with the one that it knew.

**Fix.**

- A disk counts as old until most of its cell has answered, and the planner of each other cell. The question names the doubtful replicas, and one that anybody knows to be removed loses its vote.
  The node asks its seeds too, which may know of later cells. A graceful stop's claim waits in the same way, since images of a stopped cell grant each other's claims.
- A planner tells the other cells of a group that is led in its own though they have later word, until that is deleted.
- A route goes back only across a recovery, which an operator may give up. A leader refuses a request that names a later configuration, which also guards gateways of 0.8 while they keep their route. The gateway drops older attestations.

**What else was tried.** At first the shard's planner deleted only the former self's leader, and only if its id was removed. In the simulation the former self was then handed over to the shard's own cell, under an id that a true member had too, and stayed.
Once that id was judged with its node, the followers gave the deleted member a new copy without end. All members are now deleted at once, and no replica gives way to a snapshot of an earlier configuration.

At first a node did not ask a cell that had no shards by its atlas. Images from the time in which that cell gathered machines then served stale reads. It now asks, but waits only 10 s, since such a cell may have no machine left.

At first any planner spoke for its cell. By reading, a new machine that old disks had sent to the unreachable cell would then have vouched for them. A planner must now hear most of its cell.

**What is left.** Images that are older than every machine which has the shard, started where none of those can be reached, see a plain power loss, and must serve. So do images that are most of their cell, if the rest are silent.
A gateway that has never seen the later shard can then use them, until the cluster reaches them. If the former self changes its members more often than the true shard meanwhile, it passes for the later one.

**Cost.** After a power loss everywhere, a shard waits until most of its cell is back. With added cells it also waits for their planners, which speak 3 s after they begin, and needs `recover` if half of any cell stays away.
A start's question grows by a few bytes for each replica.

**Test.** `TestOldDisksReviveNoShard` with "moved", "a running cell" and "a stopped cell", `TestAFormerSelfServesNoGatewayThatKnowsBetter`, `TestAFormerSelfIsDeletedInWhicheverCell` and
`TestNoPollIsSettledByAnEarlierConfigurationThanTheRouterKnows`, with the plants of `TestRevivalMutants`. The seeds draw the first two stories. `test/faults/copies/old_cell_revives_moved_shards.py` is the first case.
