# A restart of a node whose disk another program filled stopped all new keys

**Found by** a model-made attempt to break [the fix for filled disks](others-fill-every-disk.md). `3913ea9` has it.

**How it showed.** One of five disks was filled, and writes went on. After that node was restarted, 40 of 40 new keys got `NOTAPPLIED`. There was no spare machine.

**Cause.** A start removes the reserve file. The node is then [full](one-full-machine.md), and not ailing, so its shards wait for it. It does not remember that the space is only its reserve.

**Fix.** Its shards now [do without a full machine](../spare-copies.md), so it need not remember.

**What else was tried.** Nothing.

**Cost.** They have four voters until there is room.

**Test.** `test/faults/space/restart_of_a_filled_node.py`.
