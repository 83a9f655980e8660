# A cell that had been drained got no shards back

**Found by** the simulation, in the story that restores a drained cell: five of 240 runs.

**How it showed.** The cell's machines no longer drained, and offered themselves. Five minutes later its shards were still in the other cell.

**Cause.** That cell's planner went by the records that it had of those machines as guests, which said that they drained. Nothing renews a record once no shard needs the guest.

**Fix.** It takes the offer's record if that is newer. Nothing else was tried.

**Cost.** None is known.

**Test.** The seeds that restore a cell require every shard to reach its home. 300 such runs passed afterwards. No single case shows it reliably.
