# Overwrites or a bulk load filled every disk for good

**Found by** a model-made test of storage (`test/faults/space/overwrites_fill_disk.py`, `test/faults/space/load_fills_disk.py`).

**How it showed.** A full cluster took 60 to 130 MiB of overwrites, and then had no free byte. Every shard was down, `DEL` failed, and new machines did not help.
A bulk load alone did the same to single nodes whose disks were only two thirds data.

**Cause.** Space was watched and not reserved.

- A full machine took any overwrite, and had no room set aside for the garbage, though a merge was due only at a 64th of the data. Once a whole merge no longer fitted, garbage could only grow.
- The allowed garbage ignored the room that the largest shard's merge needs.
- The unused parts of shared files were no garbage to the store. Merges out of such files took space and freed none, and went ahead of those that would have.
- Checkpoints waited for merges even if none fitted.

**Fix.**

- A machine is full while it still has a 32nd of its data free for garbage, besides the reserve and the largest replica.
- At a third of the reserve it says that it is *choked*, in the field that older releases pass on unread. Its shards then refuse any write that stores more than it frees,
  so the rest is kept for removals. The refusal is final, as for growth: a write that was held would keep deletes waiting behind it.
- The store goes by the room beyond the largest shard. It hurries as that goes, frees the sparsest shared files first, and holds back merges that free less than they write.
- What a merge has written counts as free, or each large merge would stop writes. Writes are slowed by the room, not by the free space.
- Checkpoints wait for merges only while there are some.

**What else was tried.** At first every row that a command across tags put counted as stored, and so did the removal of a field by a lifetime that had passed.
A model-made test of the fix (`test/faults/space/choked_refuses_removals.py`) found those removals refused. Staged changes now carry the figure.
The reserve file is still given up only for a drop: a checkpoint would use it up, and then no replica could be deleted.

**Cost.** A disk holds about 3% less. A choked machine refuses overwrites and new lifetimes, which a full one takes. Leaders of earlier releases ignore that state.

**Test.** `TestAMachineThatIsDownToItsLastRoomTakesOnlyRemovals` in `internal/lab/detsim`, the four tests of `internal/driver/store/policy_test.go`, and
`TestOnlyRemovalsStoreNoMoreThanTheyFree` in `internal/redis/command`.
