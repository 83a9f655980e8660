# A copy of a whole cell corrupts the original when the two meet (open)

**Found by** a model-made attempt to break the [fix for former selves](former-self-wins.md), in the simulation.

**How it showed.** Six machines were imaged and kept running. The images were started at new addresses behind a cut, with each other as seeds, and elected leaders. Then the cut healed.
In 13 of 16 runs the cell did not heal, or served an overwritten value. Before a revival was listed at once it was 7 of 16.

**Cause.** Both sides have the same nodes, replicas and configuration. The true shard has not left that configuration, so the copy's revival looks like its next step. The copy's admissions also supersede the originals, and the two logs are mixed.

**Fix.** None.

**What was tried.** On paper, a leader that hears of its twin could change its configuration, so that the copy yields. But the first frames between the sides already depose that leader.
It needs each message between replicas to name its history, which was not built.

**Test.** `TestOpenBugACopyOfAWholeCellCorruptsItOnContact`.
