# One full machine refuses growing writes on all its shards (open)

**Found by** a model-made test of the documented limits.

**How it showed.** Another program filled the disk of one of five machines in five pools. Every new key was refused, 3,445 in 45 s, though the other four were nearly empty. With seven machines, 69 were, and that ended after 4.2 s.

**Cause.** Any full member but a standby stops its shard's growth (`replica/space.go`), since one that is left behind could never catch up. That lasts while the planner has nowhere to move its replicas.

**Fix.** None. The leader could pass it over while four other pools have room, and let it return by a snapshot.

**What else was tried.** The rule is argued in [full-disks.md](../full-disks.md). A trial had `heldBackBy` ignore a full member while four other pools had room, and went on sending it entries.
In one run each, the check then passed with none of 3,806 new keys refused, and failed without it. But it adds under 1 MB where 50 MB are free, so it does not reach the danger, and no run that fills the disk was completed. The trial was not kept. Two forms were worked through on paper.
Still sending it entries uses up the room that it needs to merge and delete. Sending it none leaves four real copies, so a lost pool and a crash would stop the shard.
And where a fleet fills evenly, the first machine to fill would never get the deletes that free the others. Telling the two cases apart needs each machine's room at the leader, and only the planner has that.

**Cost.** Such writes get `NOTAPPLIED` until space is freed or a machine is added.

**Test.** `test/faults/full_machine_refuses.py`, which is expected to fail.
