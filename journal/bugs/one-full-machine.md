# One full machine refused growing writes on all its shards

**Found by** a model-made test of the documented limits.

**How it showed.** Another program filled the disk of one of five machines in five pools. Every new key was refused, 3,445 in 45 s, though the other four were nearly empty. With seven machines, 69 were, and that ended after 4.2 s.

**Cause.** Any full member but a standby stops its shard's growth (`replica/space.go`), since one that is left behind could never catch up. That lasted while the planner had nowhere to move its replicas.

**Fix.** Its shards [do without it](../spare-copies.md) if three other voters have room.

**What else was tried.** A trial had the leader ignore a full member while four other pools had room, and go on sending it entries. The check passed, but it adds under 1 MB where 50 MB are free, so it does not reach the danger:
those entries use up the room that the machine needs to merge and delete. And where a fleet fills evenly, the first machine to fill would never get the deletes that free the others. Telling the two cases apart needs each machine's room, and only the planner has that.

**Cost.** Those shards have four voters, or three, until there is room. Growth is still refused for about a second.

**Test.** `TestAFullMachineStopsNoShardForLong`, `test/faults/space/full_machine_refuses.py`.
