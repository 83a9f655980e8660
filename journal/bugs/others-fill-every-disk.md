# `DEL` failed when another program had filled the disks

**Found by** a model-made test of storage.

**How it showed.** With no free byte on any of five disks, 768 and 2,067 keys with names of 500 bytes were deleted in two runs, and then `DEL` got `NOTAPPLIED`.
Every key could be read, and writes returned once the other program's files were gone.

**Cause.** A delete is a write. It needs the log, a checkpoint, and a merge of up to the shard's size before it frees anything. The node kept that room only by refusing its own writes.
It did own a reserve file of 64 MiB (`store/reserve.go`), but gave that up only to drop a replica, and took it only with 128 to 512 MiB free.

**Fix.** A node without space gives the file up if it votes in a shard whose voters that are not ailing cannot save a write. It is then an ordinary full machine, whose shards take removals and keep the room for them.
Voters that have been silent for 5 s do not count: a model-made test of the first fix filled two disks beside a dead voter, and neither file was given up.
A node that had given it up was ailing again once its shards could save without any full voter; now [they drop it](../spare-copies.md). Without either, a third disk that was full for 4 s left two machines full, and refused every new key for good.
A store with 512 MiB of rows takes the file however empty its disk is, so that a disk which is filled in one step has one.

On five disks of 450 MB with 100 MB of rows, one run each: with one disk filled, every file stayed and no write was refused. With four filled in turn, three nodes gave theirs up at the third.
Then, and with all five filled at once, all 60,000 keys were deleted and new ones were taken again.

**What else was tried.** Giving the file up at any shortage passed the check too. But where one disk is filled, that would turn an `ailing` machine, which its shards pass over, into a full one, which stops their growth. It would also leave nothing for the drops that empty it.

**Cost.** 64 MiB of disk on each node with over 512 MiB of rows. A machine that gives the file up for one shard stops the growth of all its shards, until keys are deleted, other voters have room, or the planner has relieved it. If it is then passed over, writes use that space up, and a later drop has no reserve.
[A program that goes on writing](others-keep-filling.md) takes that space too.

**Test.** `TestTheReserveIsSpentOnlyForAShardThatCannotDoWithoutTheMachine`, `TestAStoreWithManyRowsTakesTheReserveOnAnEmptyDisk`, `test/faults/space/others_fill_every_disk.py`, `filled_beside_a_dead_voter.py`, `brief_third_spends_the_reserve.py`.
