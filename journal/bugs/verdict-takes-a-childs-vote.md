# A planner's verdict on a parent took a vote from its child

**Found by** the simulation: seed 7400006 at `b3028ecf`, the only failure among 7,688 on four commits.

**How it showed.** A child shard had no leader and needed `recover`, after one wiped disk and one loss of power. No write was lost.

**Cause.** A third voter had been cut off, and missed the split. The parent had removed it meanwhile. Such a member leaves a hollow replica of the child, which votes, if a member tells it of its removal.
Here the planner told it first. That path left a blank replica, since a planner of 0.9 also deleted the replicas of former selves, whose votes must not count.

**Fix.** A planner now deletes nothing of a history that has parted from its own. So its verdict is as good as a member's word, and leaves the same vote. While a planner of 0.9 may run, the replica stays blank.

**Test.** `TestAPlannersVerdictOnAParentLeavesTheChildItsVoter`, with a planted bug. The seed passes on its own commit with the fix.
