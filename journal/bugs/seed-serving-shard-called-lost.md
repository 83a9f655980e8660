# The simulation called a shard lost that was serving

**Found by** the simulation: seeds 4200000687 and 4200004922, at `3913ea9`.

**How it showed.** "Faults within the promise cost a shard its majority", 6 s after the last fault. Each shard had a leader, and all its running voters had committed its last entry.

**Cause.** The checker's. It judges by the rule that picks faults, which counts a voter as lost if it has a twin or a bad block. One shard needed a voter with a twin, and the other had two voters with bad blocks.

**Fix.** A shard that has a leader is left to the next check, which requires the whole cluster to heal with no operator. Both do, 13 s or less after the last fault.

**What else was tried.** A wait of 100 s in place of 6 showed that they heal. It would have slowed every run that does need a recovery.

**Cost.** None to the product.

**Test.** Those seeds, which fail before the change and pass after it. No directed test was added.
