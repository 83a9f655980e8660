# A restart took an added cell's anchors for good, and two cells' anchors filled the room for rescues

**Found by** a model tester, with `test/faults/placement/restart_strips_anchors.py` and `anchors_overfill.py`.

**How it showed.** After one restart of the on-demand node, 6 of 12 shards were anchored. When the spot machines then died, 91 of 200 keys were gone. In the second check anchors took 28 to 29 MB of 30.

**Cause.** An absent anchor becomes the standby, and a standby in another cell was moved home, to a spot machine. No planner looked for anchors in another cell. And each counted only its own shards' bytes on a machine.

**Fix.** Such a standby stays until it votes again. Other cells' on-demand machines are [berths](rescues-stop-at-the-border.md) for anchors. A node reports the bytes that it holds for each other cell, and every planner adds the others' to its own books.

**Cost.** An on-demand machine may anchor for every cell, and then has more peers.

**What it leaves.** Anchors can [gather in one zone](anchors-gather.md).

**Test.** `TestAnAnchorInAnotherCellOutlastsARestart`, `TestShardsFindAnchorsInAnotherCell` and `TestAMachineIsAsFullAsAllCellsMakeIt`, each with a planted bug.
