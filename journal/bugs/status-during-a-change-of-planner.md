# The status counted shards as unavailable while the planner changed

**Found by** a run of the [full fleet](../full-fleet.md), and by a model-made test on real processes.

**How it showed.** An on-demand machine joined beside dead ones, and the status had 200 of 200 shards as unavailable.

**Cause.** The others took the newcomer for their planner at once. It took a dead machine for its own, for 2.9 s, and the command gave up after 3 s.
And a planner that still lacked reports answered after 0.6 s as if it had them all.

**Fix.** The command waits once more if the machine that was named as the planner has named another. A planner says when it lacks both shards and reports. The command then goes on asking, and if its time ends, says that the count may be wrong.

**Cost.** A status can take 6 s. The cell is still without a planner for those 2.9 s.

**Test.** `TestTheStatusWaitsForANewPlanner`.
