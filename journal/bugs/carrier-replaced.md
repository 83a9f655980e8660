# The only voter that reached the last machine was replaced, and the shard died

**Found by** `TestTheLastCopiesLeaveByAnyVoterThatCanSendThem`, when other changes shifted its timing.

**How it showed.** Every machine but one had notice, and only one voter could reach that. All copies were lost.

**Cause.** That voter had the shortest notice. Within a second a copy on another doomed machine took its place, and it deleted its rows. An offer must stand for 2 s.

**A first fix** kept a replaced voter as a learner while its leader heard no machine that lasts. A leader that heard a full one still removed it.
A model tester showed that on real processes (`test/faults/waves/d3_carrier_replaced.py`): 8 and 12 of 12 shards had no copy.

**Fix.** One function says whether a copy may be deleted, for its leader, its planner and its own node (`membership.Keeping`): only once the shard saves writes without it, and has a whole copy on a machine without a notice.
Until then a replaced, doomed voter stays a learner, and goes on offering the shard. It does not bar its pool from the first copy that stays. This replaced three comparisons of deadlines.

**Cost.** Doomed machines keep replaced copies, and get their entries, for longer.

**What it leaves.** A configuration has twelve members at most, and at that size the replaced ones are removed. They keep their rows.

**Test.** `TestTheLastCopiesLeaveByAVoterThatWasReplaced` and `TestAReplacedVoterStaysThoughTheLeaderHearsAFullMachine`, each with a planted bug.
