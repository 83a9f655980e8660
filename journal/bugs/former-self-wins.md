# A revived shard that splits, or changes its members, beats the true one (open)

**Found by** a model tester, who tried the [fix for moved shards](old-disks-of-a-moved-shard.md) on real processes. `92107043` has it too.

**How it showed.** Images of six machines, older than all of the shards' present ones, started behind a cut, and elected. Their shards then split, or went through twelve cancelled drains. 30 s after the cut had healed, 27 to 60 of 60 keys had overwritten values, and the status was healthy.

**Cause.** By reading, two histories are compared by their configurations' versions alone, and nothing speaks against a child that only the revived shard has made.

**Fix.** Not tried. Two serving configurations of one shard with no member in common, or two serving shards that overlap, could be halted for an operator, as after a recovery.

**Test.** `former_self_wins.py`.
