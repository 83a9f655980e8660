# A restart of a node whose disk another program filled stops all new keys (open)

**Found by** a model-made attempt to break [the fix for filled disks](others-fill-every-disk.md). `3913ea9` has it.

**How it showed.** One of five disks was filled, and writes went on. After that node was restarted, 40 of 40 new keys got `NOTAPPLIED`. There was no spare machine.

**Cause.** A start removes the reserve file. The node is then [full](one-full-machine.md), and not ailing, so its shards wait for it. It does not remember that the space is only its reserve.

**Fix.** None. It could count its reserve as spent if the disk had no room before the file went.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `test/faults/restart_of_a_filled_node.py`, which is expected to fail.
