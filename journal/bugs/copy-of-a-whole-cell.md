# A copy of a whole cell corrupts the original when the two meet (open in part)

**Found by** a model-made attempt to break the [fix for former selves](former-self-wins.md), in the simulation.

**How it showed.** Six machines were imaged and kept running. The images were started at new addresses behind a cut, with each other as seeds, and elected leaders. Then the cut healed.
In 13 of 16 runs the cell did not heal, or served an overwritten value. Before a revival was listed at once it was 7 of 16.

**Cause.** Both sides have the same nodes, replicas and configuration. The true shard has not left that configuration, so the copy's revival looks like its next step. The copy's admissions also supersede the originals, and the two logs are mixed.

**Fix.** Each message names its sender's era, and a replica refuses those of another history (`replica/kinship.go`). A leader that hears of a revival from its own version changes the configuration, which only the true shard can, and gives the verdict itself.
A node whose record a twin has replaced is told at once. An outbid process serves nothing while it decides, and gives way only on the word of its own era. Its pings name its histories, and are answered with any verdict on them. Without that, idle twins outbid each other for over a minute in many runs.

A revival is now listed only where a shard went on from disks alone. Before, a rolling restart listed one, which could lose to a copy's by its date.

**What else was tried.** With only that, a cell that lost power after its copy had started lost by the date. A revival now has the time of its disks' last write, which decides first.
On paper, keeping twins out of the table of machines while their originals answer. A copy of a dead machine would still join the two sides.

**What is left.** Below format 7 no revival is listed, so nothing has changed there, and no test shows it. If the sides meet just as all the originals start, 3 of 96 simulated runs end with differing replicas or without a majority. Those were not traced. By reading, a doubtful original gives way to a twin that a verdict has just emptied.
A copy learns of its original only when it next visits a seed. So in 4 of 120 simulated runs some copy still ran a minute after the cut had healed. In a rerun, three such runs were all right a minute later.
Two leads were not reproduced: errands that reach a former self, and a child that is born after its node's inquiry and votes though it was removed.

**Cost.** About five bytes on each message of a shard that has been revived, and about ten more for each revival. A replica that missed a revival waits 10 s if a member may have a twin.

**Test.** `TestACopyOfAWholeCellGivesWayOnContact`, whose first three stories failed in 39 of 48 runs before, with a plant. `test/faults/copy_of_a_whole_cell.py` had 70,632 stale reads before, and none in seven runs after.
`TestOpenBugACopyOfACellMeetsItAsItStarts` looks for what is left. Since pings name histories its 96 runs pass, but the cause was never traced, so it stays open.
