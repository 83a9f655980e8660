# A dead machine of another cell stayed in a shard for good

**Found by** a sweep of the simulation: seeds 17995091743410 and 17995097891805 at `0b9cb8f1`.

**How it showed.** An added cell died during a handover. One shard kept a learner there, and the status called it healthy. In the second seed the shard stayed on four voters, "being copied to" the dead machine.

**Cause.** The added cell's planner had ordered the copy, and died before any other member had the machine's record. The old cell's planner did have one, from the tidings that offered the machine. A node watches only the machines in its table, so nothing ever marked that record silent.

**Fix.** The planner hands its node the record of each such machine that a shard names, and the node watches it like any guest.

**What was tried.** On paper, calling every unwatched guest silent. That would also suspect live ones between an order and the next table.

**Cost.** None was measured.

**Test.** `TestAMemberThatNobodyWatchesIsFoundDead`, which failed before. Both seeds pass with this change.
