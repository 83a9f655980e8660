# Images of a cell elect although their live seed answers

**Found by** a model tester, who tried the [fix for moved shards](old-disks-of-a-moved-shard.md) on real processes. `92107043` has it too.

**How it showed.** Six machines were imaged, and then replaced until no live machine knew them. The images started with a live seed, and elected after 1 s. For 2 s more, new gateways beside them read overwritten values, and 132 to 190 of their confirmed writes were lost. Under `92107043` it was 749.

**Cause.** `inquire` asked and counted only the machines of its own table. The seed was asked just for its atlas, and the later machines in the node's own row of that were neither asked nor awaited.

**Fix.** A starting node asks its seeds, and every machine of its cell that it learns of. Its disk counts as old, and its claim of a stop waits, until most of those have answered, or all but two, which cannot have saved a write alone.
It keeps their names itself, since the images' planner soon writes its own row over the cluster's.

**What else was weighed.** Counting them in one majority with the table. Six images and one seed that holds nothing would then outvote five machines that are slow to answer.

**Cost.** After a power loss, a node that missed the joining of three or more machines waits until most of them answer or are given up. A seed that does not answer is not awaited, since seeds are often long gone.

**Test.** `TestADiskCountsAsOldUntilTheMachinesThatItsSeedKnowsAreHeard`, and `test/faults/copies/forgotten_images_ignore_their_seed.py`.
