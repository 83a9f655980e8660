# A shard dies under a leader that cannot reach the last machine (open)

**Found by** [an independent, model-made test of waves](../waves-review.md).

**How it showed.** All five machines got 30 s of notice. The only other machine was cut off from four of them. In two runs of three, 7 and 17 of 20 shards had no copy afterwards, though the fifth voter could reach it throughout. `ce999f9` lost 14.

**Cause.** By reading: the leader takes no order for a machine that it cannot reach, and has no better voter to hand over to. The voter that can reach it [salvages](../last-copies.md) only a shard without a leader.

**Fix.** None yet. A receiver could take a salvage whenever it does not hear the shard's leader, since it alone knows that. Or a leader that sees no machine outlast it could pass the lead round.

**What else was tried.** Passing the lead round in the configuration's order, with all doomed voters as equals, was built and not kept: three runs lost 13, 0 and 16 shards.
So the lead is not all of it. Probably the planner is then among the four, and orders no copy to a machine that it does not hear. That was not traced.

To salvage every replica that no member outlasts fails on paper: a leader that saves writes has the copy deleted, so in a heavy wave it would be sent again and again, on the links that rescues need.

**Test.** `test/faults/leader_cannot_reach_the_last_machine.py` is expected to fail, in most runs.
