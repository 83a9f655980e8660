# A second copy takes the room that a first one needs

**Found by** [a model-made test of waves](../waves-review.md), in one run that was not traced.

**How it showed.** A full fleet lost 9 of 15 machines with notice. One shard got no copy, while others gained a second or third.

**Cause.** The queue's order was right, but notices are heard one by one. After the first few, shards with one or two safe copies took the free room and the spare copies' room.
When the last notice left a shard with none, nothing gave that room back. The table has the planner's model: shards lost in 30 fleets of 60 shards, each machine with room for about one and a half more.

| Notices apart | 9 of 15 go | 10 of 15 go | Now |
|---|--:|--:|--:|
| 0 | 7 | 47 | 0 |
| 40 ms | 3 | 54 | 0 |
| 400 ms | 13 | 71 | 0 |

Time had the same fault. A node receives four rescues at once, so a first copy waited for one of four second copies to end, and a running copy was not told that it had become the first.

**Fix.** No planner can know that a wave is over, so room must be given back. A first copy now takes the room of any copy whose shard keeps another that stays, the best-off first, and no other may take what it waits for (`planner/room.go`).
A node gives first copies four places of their own.

**The first promise.** A voter goes only while three others, doomed or not, are caught up and have seconds left. So every saved write is in three pools after the drop, and a shard of three voters gives nothing.
The order says that it is for a first copy, since a leader must still refuse an ordinary drop that a notice has overtaken. The price is that the giver may be parked.

**What else was weighed.** Holding second copies back until notices are quiet only moves the gap that defeats it. A reserve for first copies parks shards in every wave that needs none, and is too small for the last row.

**Test.** `test/faults/waves/second_copy_before_a_first.py`, `TestEveryShardOfAFullFleetKeepsACopy`, `TestAFirstCopyWaitsForNoSecond` and the story `copies_give_way_to_a_first`, with plants in `test/mutants/firstcopies_test.go`.
Before the fix, four runs on real processes lost 1, 4, 6 and 6 shards.
