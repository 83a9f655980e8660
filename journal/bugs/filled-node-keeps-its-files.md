# A filled node that has been replaced can keep its files (open in part)

**Found by** a model-made attempt to break [the fix for filled disks](others-fill-every-disk.md).

**How it showed.** Another program filled one disk, 100 MB were written, and a sixth machine joined. The shards healed, but the filled machine stayed ailing, with no replica and over 100 MB of files. `3913ea9` does that too.
A second form came with that fix: the node gives its reserve up during a pause of two others, and the disk is filled again.

**Cause.** By reading: an ailing node goes on taking entries, and the jobs that are queued ahead of a deletion use the reserve up.

**Fix.** A node that has given its reserve up is only full, and its shards [drop it](../spare-copies.md) before the writes come. For one that stays ailing, a deletion on a full disk now passes the jobs ahead of it, and their checkpoints leave its shard out (`store/overtake.go`).
It passes none that stores a new replica, since that may inherit its rows.

**The second fix.** The check still failed in 2 of 15 runs. In one the tables were gone, but the node kept its log and its reserve, and a write of the manifest waited for space: only a drop spends the reserve.
In the other the reserve was spent and 173 MB stayed. A checkpoint that is under way goes on writing the rows of shards that are dropped meanwhile. By reading, it takes all that the reserve gives, and the later drops then find no room for their own lines in the manifest.
So the manifest now allocates all the room that it will grow into, as it is written anew. A drop then needs no free byte.

**Cost.** A node's manifest takes 1 MiB more, and three times its first size. A node that starts on a disk without that much goes without.

**Test.** `test/faults/space/spent_then_drop.py` passes; its `REFILL=1` was not run again. `TestADropPassesACheckpointThatTheReserveCannotHold` has the first fix, and `TestADropNeedsNoFreeSpace` the second. `ailing_keeps_its_files.py` failed in 1 of 4 runs just before that, and in 1 of 70 after, so it is still listed as open.
That one was not traced. The checkpoint under way may also take all the space that the drops free.
