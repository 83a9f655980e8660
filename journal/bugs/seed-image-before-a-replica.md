# The simulation expected a leader after a blackout and a lost replica

**Found by** the simulation: seed 3200007721, at `85c4a91` and at `3913ea9`.

**How it showed.** "Faults within the promise cost a shard its majority", in a shard that the story was not about.

**Cause.** The story's. It takes images of two disks, saves a write, cuts all power and puts the images back. In those 26 ms one of the two machines had become a voter of another shard.
Its image held no replica of that shard, so the shard had lost a voter while the other four lost power. There it [waits](../../docs/guarantees.md#where-a-shard-waits): that voter and two others could have held a write alone.

**Fix.** The story puts an image back only if it holds every replica that the machine has. It counts its hazard only when both went back, and the directed tests require that. The manual says that such a machine counts as gone.

**What else was tried.** Nothing was built. Letting the four elect would trust three disks that nobody can vouch for.

**Cost.** None to the product.

**Test.** That seed, which fails before the change and passes after it. No directed test was added.
