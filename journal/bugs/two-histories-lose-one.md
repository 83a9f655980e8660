# A shard with two histories still lost the live one

**Found by.** A model-made test of the fixes to the operator's tools.

**How it showed.** `recover` had rebuilt every shard from a stale disk. When that node met the live fleet, only half of the shards were halted, and about half of the keys went back to old values for good (test/faults/two_histories_lose_one.py).

**Cause.** Only the planner guarded the live history, and only while it had a report from that history's leader. One that heard the rebuilt shard first ordered copies onto the live machines, where the higher replica id replaced what was there. A handover or a restart of the leader ended the guard too. And a rebuilt replica told any live one that wrote to it that it had been removed.

**Fix.** A replica whose history has lately had a leader, and still has a majority, takes no snapshot and no removal from after a recovery (`replica/fork.go`). The planner keeps a rival through 30 s without a leader, and orders nothing for a rebuilt shard until machines that have just appeared have reported, or for 5 s.

**What else was tried.** Nothing.

**Cost.** A recovery that fences no majority, as of voters that cannot vouch for their disks, may wait up to 10 s for a survivor that has just started or lost its leader. A rebuilt shard's removal notice carries the sender's id, in a field that older releases ignore. A live history is still dropped if most of its voters are silent, or if it has had no leader for 2 s and a new planner has never seen one.

**Test.** The story `recovery_spares_a_live_history` in `internal/core/replica`; `TestARivalOutlastsAnElection` and `TestARebuiltShardWaitsForTheReportsOfNewMachines` in `internal/core/planner`.
