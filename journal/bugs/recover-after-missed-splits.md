# Recover failed, or threw rows away, when its survivors had missed splits

**Found by.** A model-made test of growth ([the review](../growth-review.md)).

**How it showed.** Two nodes returned on disks from before most splits, and the other machines were lost while one caught up. `recover` failed each time with "the replica has changed since it was inspected" (test/faults/recover/recover_after_missed_splits.py).
Given a spare machine it succeeded, in the simulation, but recreated a shard empty whose rows a survivor had.

**Cause.** There were two.

- An empty shard needed a node with none of its hashes. Each survivor had a hollow replica, or one of a forebear.
- An old copy of a parent was split only if the parent was rebuilt from that very copy. Otherwise its children counted as all lost, and the copy was then replaced.

**Fix.** A hollow replica is rebuilt in place. A child comes from the latest readable forebear on any survivor. If no log will split that, the command has its node do so.
What is left of the forebear counts as hollow, since it has a depth that its shard did not have at that index.

**What else was tried.** Keeping that rest as an ordinary salvaged copy. The simulation saw it differ from others at one index, and a doomed machine could have handed it to a member.
Sending all orders at once failed one real run of three, in which a grandchild's rows were gone by the second round. So a shard's rebuild, which replaces its old copies, now waits until they have been cut.

**Cost.** One more inspection for each generation that a survivor has missed.

**Test.** `detsim/missedsplits_test.go`, and `TestAShardIsRebuiltOnlyOnceItsOldCopiesAreNotNeeded` in `internal/ops/admin`. The script failed 2 runs of 2 before, and passed 12 of 12 after.
