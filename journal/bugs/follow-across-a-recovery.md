# `recover` confused a follow, and left shards shut for good

**Found by** a model tester, on real processes (`follow_across_recover.py` and `recover_leaves_shards_shut.py` in `test/faults`).

**How it showed.** After one shard was recreated, the follower exited 0 as if cut over. Started again, it resumed without that shard's keys. If the first shard was recreated, or another rebuilt from before the cut-over, no command opened the shut shards.

**Cause.** One shard's pact was taken to speak for all.

**Fix.** A follower that is refused reads every shard's pact. If none shows an end or a later run, it shuts them again and copies anew. A start does so too if a shard has no position. `--abandon` goes by all pacts.

A recreated shard still took clients' writes until the follower noticed. Now `recover` goes by the cluster's latest replica, and if that is shut, so is a shard that may have lost writes, from its birth. Shutting it afterwards would come too late for writes that gateways hold.
A shard that is rebuilt from an older copy of the same run lacks a stretch, so the cut-over's comparison fails.

**Cost.** None was measured. The end of a follow reads each shard once.

**Test.** `TestAShardThatIsRecreatedDuringAFollow`, `TestARebuildShutsTheShardIfItIsTold`, `TestARebuiltShardGetsTheLatestEventSettingOfAnyCell`, `TestAFollowIsAbandonedThoughNoShardKnowsOfIt`, and those scripts.
