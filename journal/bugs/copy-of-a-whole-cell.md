# A copy of a whole cell corrupts the original when the two meet

**Found by** a model-made attempt to break the [fix for former selves](former-self-wins.md), in the simulation.

**How it showed.** Six machines were imaged and kept running. The images were started at new addresses behind a cut, with each other as seeds, and elected leaders. Then the cut healed.
In 13 of 16 runs the cell did not heal, or served an overwritten value. Before a revival was listed at once it was 7 of 16.

**Cause.** Both sides have the same nodes, replicas and configuration. The true shard has not left that configuration, so the copy's revival looks like its next step. The copy's admissions also supersede the originals, and the two logs are mixed.

**Fix.** Each message names its sender's era, and a replica refuses those of another history (`replica/kinship.go`). A leader that hears of a revival from its own version changes the configuration, which only the true shard can, and gives the verdict itself.
A node whose record a twin has replaced is told at once. An outbid process serves nothing while it decides, and gives way only on the word of its own era. Its pings name its histories, and are answered with any verdict on them. Without that, idle twins outbid each other for over a minute in many runs.

A revival is now listed only where a shard went on from disks alone. Before, a rolling restart listed one, which could lose to a copy's by its date.

**What else was tried.** With only that, a cell that lost power after its copy had started lost by the date. A revival now has the time of its disks' last write, which decides first.
On paper, keeping twins out of the table of machines while their originals answer. A copy of a dead machine would still join the two sides.

A copy learns of its original only when it visits a seed. It draws those visits at random, and 14 of 750 simulated runs of three stories fail. In four of five such failures that were read, the sides had hardly met after a minute.
With each node visiting its seeds in turn, as often as before, 750 runs of those stories passed (`2071399e`). That was undone: it gave every run other random numbers, and seed 2 of the storms "burst" and "starved-boxes" then [took live machines for dead](false-verdicts-in-a-burst.md).
Those two were not traced, and there was no time to mend them. Seeds 3 to 5 of the second passed either way. More frequent visits were not tried: they would make the second case below likelier.

**What is left.** Each has an expected failure in `detsim/openimages_test.go`.

| Case | Cause | Why it stays |
|---|---|---|
| At format 6 values roll back, or a node panics | No revival is listed | Release 0.8 could not read one |
| Values roll back if the originals are off when the cut heals, and start seconds apart. 12 of 12 seeds did | Witnesses remember the copies' later writes, so the originals' disks count as old, and cannot elect. They refuse the copy's log and keep their rows, but only a leader gives a verdict, and the copy serves on | A verdict without a leader would let one returning machine delete a cluster that was restored on purpose. A halt would be right, but a planner has no report of such a member. That was not built |
| The copy serves until the next visit | Nothing else reaches the originals | A copy that is given no original as a seed must stay apart |
| A shard needs `recover`, in 3 of 1,750 runs with visits in turn. Its expected failure plays 96 seeds, so it often misses that. One was traced | Two originals gave way to twins that a verdict had emptied, each leaving a majority. A third's twin gave way too, but its admission was already in the log, and silenced its original | Twins decide pair by pair. For an emptied twin to give way at once could cost another shard that only it still has |

Two leads were not reproduced: errands that reach a former self, and a child that is born after its node's inquiry and votes though it was removed.

**Cost.** About five bytes on each message of a shard that has been revived, and about ten more for each revival. A replica that missed a revival waits 10 s if a member may have a twin.

**Test.** `TestACopyOfAWholeCellGivesWayOnContact`, whose first three stories failed in 39 of 48 runs before. It catches the plant "a replica acts on any history's messages" only by chance, in 2 of 180 runs with visits in turn, so `TestAReplicaFollowsNoLeaderOfAnotherHistory` does that. `test/faults/copies/copy_of_a_whole_cell.py` had 70,632 stale reads before, and none in seven runs after.
`TestOpenBugASeedCanGoUnvisitedForMinutes` passes with visits in turn.

**Since then.** It is fixed, since [copies never elect](../copies-never-elect.md). `TestACopyOfAWholeCellGivesWayOnContact` has these stories.
Nodes now visit their seeds in turn, so each seed has a visit from each node within 20 s for each seed and cell (`TestANodeVisitsItsSeedsInTurn`).
