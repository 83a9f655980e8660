# Two copied disks and one reverted disk rolled confirmed writes back

**Found by** a model tester, by reading, and then on real processes (`two_copies_and_one_reverted_disk`).

**How it showed.** Three voters confirmed writes while two were down. Two of the three started from copies of earlier images, and the third was reverted in place. All five elected, and 20 of 20 keys gave their older value.

**Cause.** The terms allow any number of copies, and two reverted disks. The election checked each by itself: the disks that were known to be old had to be no majority, and the two that nothing can notice were not added to them.

**Fix.** Where a copy votes, the copies and two of the other doubtful voters must be no majority (`Config.Carries`). A reverted disk that a witness has noticed counts as one of those two, as before.

**Why the wait is needed.** Take five voters after a power loss, of which one is a copy. In one past all five disks are current. In another the copy's original and two others saved a write, and those two were reverted.
Every disk has the same bytes in both, if the images were taken at the same moment as the first past's power loss. So no rule can serve in the first and wait in the second.

| Option | Why not |
|---|---|
| Promise only two old disks of both kinds together | It weakens a promise, and the node knows that it has a copy |
| Add the two to noticed reverted disks as well | One reverted disk and a power loss would then need `recover`, though the terms allow only two such disks in all |

**Cost.** After a power loss everywhere, one moved or copied disk keeps its shards down until its node is started with `--trust-copy`. Before, two could move. The status gives that advice.

The same wait can follow a twin. If the twin was admitted before it gave way, the original counts as a copy until it is admitted again, which takes seconds. A power loss in that time needs `--trust-copy` on the original.
Four of 1,200 seeds met such a wait. The simulation's operator now gives that flag (`trustCopies`), only where its own count of the voters says that the tolerance needs it. Every other check still applies.

**Test.** `TestCopiesAndTwoRevertedDisksNeverHideAWrite` tries every set. `TestCopiesAndRevertedDisksTogetherRollNothingBack` is the story, with a planted bug.
`TestAPowerLossHealsThoughTwoDisksHaveMoved` required the unsafe election. It is now `TestAPowerLossHealsOnceTwoMovedDisksAreTrusted`.
