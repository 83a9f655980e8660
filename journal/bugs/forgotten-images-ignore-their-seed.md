# Images of a cell elect although their live seed answers (open)

**Found by** a model tester, who tried the [fix for moved shards](old-disks-of-a-moved-shard.md) on real processes. `92107043` has it too.

**How it showed.** Six machines were imaged, and then replaced until no live machine knew them. The images started with a live seed, and elected after 1 s. For 2 s more, new gateways beside them read overwritten values, and 132 to 190 of their confirmed writes were lost. Under `92107043` it was 749.

**Cause.** By reading, `inquire` asks and counts only the machines of its own table. The seed is asked just for its atlas, and the later machines in the node's own row of that are neither asked nor awaited.

**Fix.** Not tried. Ask the seeds and `cells.strangers` too, and count the strangers in `clusterHeard`.

**Test.** `forgotten_images_ignore_their_seed.py`.
