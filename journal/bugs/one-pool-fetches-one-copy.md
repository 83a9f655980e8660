# A shard died with its only new copy, beside an idle machine of the same pool

**Found by** a model, by reading. A story in the simulation then lost the shard.

**How it showed.** All voters had 30 s of notice, and a copy took 18 s. Two machines of one pool stayed. One fetched the shard, and died after 16 s. With the two in different pools the shard lived.

**Cause.** A pool has one of a shard's voters, so the planner ordered one copy. A spare began only once that voter led.

**Fix.** If a shard's only lasting copy has been on its way for a second, and no other pool has a place, an idle machine of the same pool fetches it too (`planner/secondcopy.go`). That waits behind every rescue.

That copy was thrown away when the first ended, and a spare begun afresh. With copies of up to 10 s in a notice of 20, it came too late on some seeds.
Now the voter orders the spare from the machine that it has just dropped, which goes on with its fetch, and the voter keeps the log for it. None of 150 seeds loses a write (`TestTheSecondCopyBecomesTheSpare`).

**Cost.** One more copy in such a wave.

**What is left.** If the only machine that fetches dies for good, and no second is free, the shard is still lost, and the writes of the notice with it.
Those writes could be refused while only one copy is under way. That would save no shard and no earlier write, and would bring back [the stop of writes for a whole copy](new-leader-stops-writes.md), which `TestTheOnlyNewCopyIsStoredWithTheWritesOfItsFetch` forbids.
That was not built.

**A restart of that machine** lost the shard too, since its fetch began again with 14 s left for a copy of 18. A model tester showed that on real processes (`only_new_copy_restarts`).
The fetch now [goes on from where it was](../resuming-a-fetch.md).

**Test.** `TestASecondCopyOutlivesAFirstThatDiesLate` and `TestTheOnlyNewCopyGoesOnAfterARestart`, each with a planted bug, and the checks `only_new_copy_restarts` and `resumed_fetch_has_later_writes`.
