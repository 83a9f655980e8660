# A shard that is left with one pool keeps one copy

**Found by** [an independent, model-made test of waves](../waves-review.md).

**How it showed.** All five pools got notice, beside three idle machines of a sixth. Each shard parked on one of the three. When one then died, 5 of 12 shards had no copy. That is far beyond one pool and one crash, but the other two had room and time.

**Cause.** A shard has one member in a pool, and a parked shard has a leader, so nothing was [salvaged](../last-copies.md).

**Fix.** A parked leader with no other member that stays salvages a *spare* copy to one more machine, of any pool (`replica/spare.go`). It repeats the order, so a spare that dies is made again.
The copy has the class of a fifth voter's repair, behind every rescue. Its holder reports its bytes as room, and drops it when a snapshot or a write needs them (`node/spares.go`).
It stops being spare, and so keeps its room, once its leader is silent or doomed.

**What else was weighed.** A learner of the same pool would stay current, but changes the rule that every release checks in a configuration.
Three heirs, as in other salvages, would let one shard's third copy take the room of another's second. So one is asked at a time, and one that cannot fetch refuses.
Refusing spares above three quarters full is not enough alone: without the dropping, the second test below loses shards.

**A late start.** The copy began only once the shard had parked, 3 s before the deadline. In the simulation a voter that died just after that took the whole shard with it.
Now a leader that stays orders it during the notice, if only its own pool stays, and neither it nor the planner deletes that copy. A shard that is written meanwhile is copied twice.
`TestAShardOnOnePoolOutlivesAVoterThatDiesAtOnce` failed before that.

**The last writes.** Those that followed the first spare were on the voter alone from the deadline until the second copy ended. `TestASpareCopyHasTheLastWritesAtTheDeadline` lost 439 entries so.
At format 7 the spare now follows the log (`replica/sparefeed.go`), which costs the voter's link each write once more, and usually saves the second copy. No answer waits for it, so a spare whose link is slower than the writers still trails.
A spare also refused any later copy for its first 10 s, since it took the id of salvaged copies for a recovery's.
The first version let a salvaged copy follow a leader that `recover` had made, whose log fits but whose configuration does not. Two other stories panicked on that.
Refusing writes once only one pool stays was weighed. It would stop every shard of a wave until its replacements had joined.

**Test.** `test/faults/waves/one_pool_keeps_one_copy.py`, `TestAShardOnOnePoolOutlivesItsVoter`, `TestSpareCopiesGiveWayToARescue` and the story `salvage_of_a_spare_copy`, with plants in `test/mutants/spares_test.go`.

**A loss that the fix brought.** A copy was spare if the voters of *its own* configuration stayed. Once its shard had been rescued elsewhere, that configuration was stale, so it never gave way, and shards without a spare found no room: in 4 seeds of 30 of `TestSpareCopiesGiveWayToARescue`.
Now any member tells the copy who leads, and it is spare while that machine stays. Forty seeds of forty hold.

**A second slip.** Once leaders salvaged too, each of their ticks forgot who had refused the spare, so they asked one full machine for ever. Two plants were then no longer caught, which led to it.
The spare now has its own list. `TestTheOnlyRoomForARescueIsThatOfASpareCopy` failed without that, and catches both plants.
