# A shard with two histories still lost the live one

**Found by.** A model-made test of the fixes to the operator's tools.

**How it showed.** `recover` had rebuilt every shard from a stale disk. When that node met the live fleet, only half of the shards were halted, and about half of the keys went back to old values for good (test/faults/copies/two_histories_lose_one.py).

**Cause.** Only the planner guarded the live history, and only while it had a report from that history's leader. One that heard the rebuilt shard first ordered copies onto the live machines, where the higher replica id replaced what was there. A handover or a restart of the leader ended the guard too. And a rebuilt replica told any live one that wrote to it that it had been removed.

**Fix.** A replica whose history has lately had a leader, and still has a majority, takes no snapshot and no removal from after a recovery (`replica/fork.go`). The planner keeps a rival through 30 s without a leader, and orders nothing for a rebuilt shard until machines that have just appeared have reported, or for 5 s.

That still dropped a live history which lost its leader or its majority for a while. From format 4 on, a rebuilt configuration lists the replica ids that its recovery leapt over. Those never count as removed, so nothing drops or replaces them,
and the status names their machines. Nodes also went on refusing a shard for up to 10 s after it had one history again. They now say which they refuse, and the planner ends that.

**What else was tried.** Keeping every older replica whose majority is not fenced. That was not written: it also keeps the survivors of a recovery that fenced no majority, and the long removed replicas of any machine that returns.

**Cost.** A recovery that fences no majority, as of voters that cannot vouch for their disks, may wait up to 10 s for a survivor that has just started or lost its leader. A rebuilt shard's removal notice carries the sender's id, in a field that older releases ignore. A configuration grows by two numbers with each recovery. A copy that a recovery never saw keeps its shard `degraded` until an operator empties its node, and after a shard was recreated empty that is every older copy. After a recovery at an earlier format, a live history is still dropped if most of its voters are silent, or if it has had no leader for 2 s and a new planner has never seen one.

**Test.** The story `recovery_spares_a_live_history` in `internal/core/replica`; `TestARivalOutlastsAnElection` and `TestARebuiltShardWaitsForTheReportsOfNewMachines` in `internal/core/planner`.
For the skipped ids, the story `recovery_spares_a_history_without_a_leader`, `TestAHistoryThatARecoveryNeverSawOutlastsItsLeaderAndMajority` and `TestANewPlannerKeepsAndNamesTheCopiesThatARecoveryNeverSaw`. For the refusals, `TestAHaltEndsOnThePlannersWord` and `TestANewPlannerResumesAShardOnceAllHaveReported`.
On real processes, `test/faults/copies/two_histories_lose_majority.py` freezes most of the live machines, and `test/faults/copies/two_histories_fence_two.py` has the recovery fence two of them. Before the skipped ids, they left 15 and 4 of 16 shards
unhealthy and keys unreadable, the second in one run of two.
