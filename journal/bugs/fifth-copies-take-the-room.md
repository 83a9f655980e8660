# Repairs took the room of rescues and of writes

**Found by** a model-made stress test on real processes.

**How it showed.** A shard was lost for want of room while 44 others kept four copies. On real disks, repairs filled the survivors until overwrites were refused.

**Cause.** Any repair could fill a machine to its limit, and no step gave up another shard's voter.

**Fix.** [Spare copies give up their room](../spare-copies.md), and only a rescue fills a machine.

**What else was tried.** See there.

**Cost.** A fleet over 92% of its space does not get lost copies back.

**Test.** `TestSpareCopiesGiveUpTheirRoomToARescue`, `TestRepairsLeaveRoomForWrites`; `test/faults/space/fifth_copies_take_the_room.py`, `repairs_fill_real_disks.py`.
