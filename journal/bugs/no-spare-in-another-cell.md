# A parked shard got no spare copy in another cell

**Found by** a model tester, on real processes (`test/faults/waves/no_spare_in_another_cell.py`).

**How it showed.** A wave left one machine in each of two cells, both of one pool. One was destroyed half a minute later, and 12 of 24 shards were lost.

**Cause.** A lone voter chose among the machines that it knew. Only a doomed node sought more in other cells.

**Fix.** A voter that finds no place for its spare seeks heirs in the same way, from the notice on, and keeps that machine as a guest.

**Cost.** While no machine has room, such a node watches machines of every other cell.

**Test.** `TestASpareCopyGoesToAnotherCell`, with a planted bug, and the check.
