# Pruning deleted the feed's last base

**Found by** a model tester, on real processes (`prune_deletes_the_last_base`).

**How it showed.** An older job ran `backup --incremental` and `prune` in the feed's place. After the region's loss, `restore --until` failed, and so did the cut-over of a follower that had every write.

**Cause.** Pruning counted any whole backup, and only the shipper's are bases. The forced cut-over asked for a base that it did not need.

**Fix.** Pruning keeps the newest base too. A follower that has loaded one asks for none. To make every backup there a base was the other way, but a backup cannot tell that the cluster still ships to that feed.

**Cost.** One more backup may stay than `--keep` says.

**Test.** `TestPruningKeepsTheNewestBaseAmongPlainBackups`, `TestAFollowerThatHasItsBaseNeedsNoneToTakeOver`.
