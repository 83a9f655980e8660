# A new planner let a shard with two histories serve old values

**Found by** a model's reading of the code, and then shown on real processes.

**How it showed.** Eight shards were halted for their two histories. The live one lost its majority, and the planner was killed. Some 15 s later a key that had been confirmed as new read as old.

**Cause.** Only a leader's report made a history a rival, and only the planner remembered that. Its successor saw copies without a leader, which merely degrade a shard, so the nodes' refusals lapsed.

**Fix.** Nodes already report which shards they refuse. A planner that has met no rival keeps such a refusal up while any machine reports a copy that the recovery never saw (`planner/fork.go`).

**What else was tried.** Nothing. Halting for every such copy was considered: one long removed replica would then stop a shard that was recreated empty.

**Cost.** Under such a planner the shard serves up to 15 s after the last of those machines has stopped. The halt is in memory only: it is forgotten if all nodes restart, or if neither history has a leader for 10 s after the change of planner.
A history that never had a leader since the two met still halts nothing.

**Test.** `TestANewPlannerKeepsAHaltWhileTheOtherHistorysCopiesAnswer` in `internal/core/planner`, and `test/faults/copies/two_histories_without_a_leader.py`.
