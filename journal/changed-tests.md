# Changed tests: a second reading

A model-made review, by a model that wrote none of the changes. It asks whether each old test was wrong or outdated, and whether the new one is as strict.
It covers `805eb72..625215a`, and the older changes named below. "Caught" means that the bug was planted for this review and the test failed. The scripts of `test/faults` were read, not run.

## Since `3913ea9`

A model that made none of these changes has read each, and every other change to an existing test up to `2d5a513`. Each is as strict or stricter, unless its row says otherwise. The scripts were read, not run.

| Change | The old test | The new one |
|---|---|---|
| `TestADeadlinePassesThoughItsGatewayAndItsLeaderAreBothAhead` | Wrong: it wanted `Late`, [which got every retry refused too](bugs/attempt-outlasts-its-hold.md). It did fail with its fix taken out | Wants the refusal `Early`, and that the write is taken while it is good. A plant against each is caught |
| `unknown_lands_two_fast_clocks.py` | Three turns an hour ahead | The same, after four turns at 1 s and 3 s. It also counts late writes that overwrite nothing |
| The story `blackOutOnOldDisks` | Wrong: it [wanted a leader of a shard that had lost a voter and then all power](bugs/seed-image-before-a-replica.md) | **Looser** in the rare seed whose image lacks a replica: that disk is not put back, so answers there go unchecked too, and the manual now names that wait. The directed tests still need both disks back, and their plant is caught. A machine that kept its disk was also excused a second vote, and no longer is |
| `TestASlowPathToAHotKeyCostsOneMoreAttempt` | Outdated: a path of 5 ms was within the leeway, [which let a given-up write land](bugs/late-write-other-gateway.md) | One attempt at 1 ms, and two at 5 ms. The other cases are the same |
| The story `floodWithLargeWrites` | Wrong: it wanted one second of its flood to fill a node's memory, which 3 of 24 runs missed on other seeds | The flood goes on until it has, for 5 s at most. Its assertions hold throughout, and it must still fill |
| `TestOpenBugWithoutMemoryAWriteStartsThoughItsCloseMayBeHidden` | [Its bug is fixed](bugs/hidden-close-without-memory.md) | `TestWithoutMemoryAWriteBehindAnotherWaitsForRoomWithNoFence` and its neighbours. A write may still go first if nobody else has used its key |
| `TestOpenBugARecoveryMissesATwinThatHasJustStarted`, and the simulation's `recover` | Its bug is fixed | An ordinary test with the same seeds, which restores the timing that `TestRecoveryTakesTheTwinWithTheLongerLog` gave up. The simulation finds twins by the command's own code |
| `TestOpenBugWithoutMemoryAWriteStartsThoughItsCloseMayBeHidden` | Its bug is fixed | No write may start behind another connection's use of its key. One may start if nobody has used its key, which no client can tell from an earlier start |
| `TestTerminate`, `TestFencedNodeStartsAfreshAndKeepsItsNotice`, the tests of clocks, `TestMachinesWanted`, `TestPageInABrowser`, `TestWhichTwinToKeep`, the model fleet of `admin`, the test of a watch, `slow_clock_not_parked.py` | | A further assertion or case, or the same with a shared helper |
| `TestSmallCollectionsThatComeWithTheirKeysTakeNoScriptPastItsLimit` | Wrong: it allowed 1,000 calls of any kind. An attempt may meet the locks of the one before and be repeated, at 256 calls each: 423 to 1,085 in 40 runs | It counts the script's runs, which were 17 in the five that were looked at, and allows no more. Twice the rounds are caught. **Looser** in that calls have no limit, and that of runs follows `bareRounds` |
| The simulation's last write of a watched key | Wrong: it [had one try just after a recovery](bugs/seed-write-just-after-a-recovery.md), where the manual allows a second | **Looser** by 2 s. It tried again after any error, and now does only after `NOTAPPLIED`. Its seed fails before and passes after |
| The story `fillDisks` | Wrong: it [made disks that were rightly full from the start](bugs/seed-disk-full-from-the-start.md) | The same checks. A disk that holds over 48 KiB gets more room, by all that it holds and not only its largest replica, so a very full one may not fill. Its seed fails before and passes after |
| The simulation's check for a lost majority (`cb4dbfe`) | Wrong: it [called a shard lost that was serving](bugs/seed-serving-shard-called-lost.md) | **Looser**: a shard with a leader has the usual 120 s to heal, so a loss of margin that heals goes unreported |

Another such model has read the changes from there to `decd5ea`, and the first one's own (`2189e9f`, `6ace9aa`, `b715c12`). It found `cb4dbfe` looser, as above, and `floodWithLargeWrites` only in having 5 s to fill.
No other has read those after `decd5ea`. They add tests, and give one new test of notices a notice of 2 minutes, since its first fix was narrowed.

## Since `54dfc73`

These were read as diffs, up to `1208cc0`, by a model that wrote none of them. No bug was planted unless a row says so. Each is as strict, unless its row says otherwise.

| Change | The old test | The new one |
|---|---|---|
| The story `settling_while_parked` | Outdated: it required a parked shard to ignore a commit, which was the bug | `committing_while_parked` requires it to apply one, and not to answer until it has three voters |
| The stories `churn` and `carryAt` | Wrong: one [reused a key with another type](bugs/seed-churn-of-another-type.md), and the other [counted a detour as a second sending](bugs/seed-large-value-detour.md) | The same limits. `carryAt` also fails a gateway that still goes round its leader after 5 s |
| `TestRecoveryTakesTheTwinWithTheLongerLog` | Wrong: it took the twins to have met after 6 s, and failed on 28 of 60 seeds. A change in the traffic's draws made its own seed one of those | Waits up to 6 s more for them to meet, and plays 8 seeds. Ignoring twins is caught in all 8. **Looser**, since the wait hid a real gap. The old timing is now an expected failure |
| `TestAnOlderClusterTakesASecondRunOnlyIfItIsAskedTo` | Outdated: it began a run at format 2, which is now refused | `TestARunOfAnOlderReleaseIsFollowedOnlyIfThatIsAskedFor` stores the note of such a run, and asserts the same |
| `TestOpenBugAStoppingGatewaysUnknownPrecedesTheDeadline` | It took any reply before the hold for the bug, which no gateway that stops in 15 s can avoid | `TestAStoppingGatewayFailsAWriteOnlyOnceItsAttemptsHaveLapsed` and `stopping_gateway_late_write.py` ask that no leader can take the write after the reply |
| `TestOpenBugAPipelineOfThreeStallsOutlastsItsClient` | Its bug is fixed | `TestAPipelineOfSeveralStallsIsAnsweredBeforeItsClientResends` has the same limit |
| `TestAGatewaysFastClockSendsNoOthersWritesBack`, and the plant of a deadline that goes back | Outdated: a write that is dated ahead is now refused, and the planted line has moved | The leader's own clock is ahead too, and the assertions are the same. Both that plant and one of trusting the gateway's clock are caught |
| The tests of datagrams | Wrong: they [took a UDP port to be free](bugs/udp-port-taken-in-tests.md) | Same assertions, and each catches a plant (below) |
| The simulation's earliest time for an expiry | Wrong: it [left out the 50 ms that the manual allows](bugs/check-omits-a-believed-clock.md) | **Looser** by 50 ms, only in a run in which some clocks jump ahead by under 250 ms. It matches the manual, but covers every key for the whole of such a run |
| `TestOpenBugSeedsThatFailOnLiveness`, removed | It could not fail | Each of its three causes has a directed test |
| `CheckSeeds` in `internal/ops/admin` | Outdated: the check is now in `dispatch.Dial`, which a restore uses | The test of that package catches a plant |
| The plant "starting a lifetime by the leader's readings alone" | Outdated: the ceiling now covers a suspend too, so it planted no bug | It takes out both, and the same seeds must catch it. Read by another: seed 109 does. The first edit alone was then planted nowhere, and now is, for `TestLifetimeStartsWhenTheWriteWasSent` |
| The plant "a write on a worker that overlooks a new lock" | Wrong: whether 1,000 seeds meet it changes with any change of the code | A story catches it every time. Read by another: it was looser without need. The first history that shows it is now seed 1,566, but 11 of 500 seeds miscount a shard's bytes, and none of 1,000 does unplanted. Seeds must catch it again, by that check |
| `TestOnlyAnOperatorLowersTheCeiling` | Wrong: it trusted clocks that were still behind the shards' time | Stricter: it requires a refusal until they have caught up. Read by another, and four plants are caught: no refusal, a ceiling that stays, a peer that keeps its own, and one that is raised again by a peer |
| The tests of a shutdown in a loop | Outdated: their fix [was undone](bugs/shutdown-in-a-loop.md) | Read by another. One expected failure was left, with one gap in one mode, so it missed the shards that park at 2 s. It plays all three gaps in both modes again, and each still fails. **Looser**: parking at 12 machines is no error of its own |

## Since `805eb72`

| Change | The old test | The new one |
|---|---|---|
| `checkSaved` for a fence in a sealed shard | Outdated: such a shard logged nothing, and a fence holds no client's write | Was too loose: it excused fences for the whole configuration after a seal. Now only up to the step that ends it. 1,154 fresh seeds pass |
| A hold before a seed's last flush | Wrong: a write may land until its deadline | As strict: the minute still counts from the flush |
| 12 seeds of a woken twin | Too few | Stricter. Both planted fences are caught |
| The checker's `patient` set, and configurations that are being mustered | | `patient` is again as at `805eb72`. Mustered ones spare a few faults. A mixed seed that needs `recover` now fails, which is stricter |
| No excuse for a hub's short log; relayed votes counted once | Outdated | Stricter |
| The open bug of parking, renamed | | Same body, and still open |
| "A clean stop of all" | Outdated by a weaker promise | **Looser**: see below. Its plant is caught. "A clean stop in turn" is added: the old faults, right answers during the wait, and service once the voter is back |
| Three admission stories, the veto test and their plants | Outdated likewise | Plants caught. **Looser**: an empty shard waits after a power loss, and the veto has a unit test but no story |
| `--nothing-else-runs` in two scripts | Their set-up is now refused | Same assertions. `stale_seed_serves.py` has the case without the flag |
| `wakeToALifetime` | Outdated by a weaker promise | **Looser**: the kernels now count the pause. The old fault is back in `TestALifetimeThatWaitsOutAPauseOfAllIsWhole`, where a key is never early, but may be late by the pause |
| A drain before the last old machine stops | Outdated: a `SIGTERM` now holds the upgrade open | Same assertions. The old machine returns drained, so one that returns with replicas is no longer played |
| `kept_for_last_given_up.py`, and other waits for a format | Would have passed at format 4 whatever happened, or never started | As strict |
| `TestSlowlog`, `TestAReplicaThatCanBeMendedIsNotDeleted`, the test of two backups, the upgrade tests | Outdated | As strict, or stricter |
| `TestTheReplacementsOfAPoolJoinDifferentCells` | Right | Had dropped format 3, which is restored |
| `TestATinyScoreIsNotLeftToStrconv` | | Compared times. It now counts allocations, and is caught |
| `TestAMachineThatDoesNotAnswerIsDrainedThroughOthers` | | Halved its package's timeout, and no longer does. Like its neighbours it still gives real sockets 2 s |

**A clean stop now pays.** If a cell is stopped one machine after another and rebooted, and a voter never returns, shards with two voters among the last to stop wait for `recover --accept-data-loss`. They used to carry on after 65 s.
Stopping all at once costs nothing, and nor does a founding, unless founders restart while another is gone. Some such wait is needed: two images of an unwitnessed stop look like the stop itself, and they [lost a write](bugs/two-old-disks.md).
That argument has the absent voter running after the others stopped. In the old test it stopped first, before witnesses. Nobody has shown that this order must wait too, or tried a rule that spares it.

## Older

| Change | Verdict |
|---|---|
| The plant of `805eb72` | The same bug, and caught |
| `TestALiveHistoryThatNoRecoveryFencedIsKept` | The old end was wrong: a leader's death must not end the halt. `TestARivalOutlastsAnElection` requires that |
| `vanish_test.go` | Stricter, and caught in all eight cases |
| `TestThreePoolsAtOnce` lost its control | It had stopped testing triage: it passed with no rescues and no order by urgency. It now also has five times the data, and a planted bug. Taking out only one of the two still passes it |
| Three plants moved from seeds to directed tests | All caught. **Looser**: random seeds no longer have to find them |
| "A fence that waits for its entry to be applied" | Caught, but by diverging replicas and not by a client's history |
| `recoverAndLoseTheCopy` | Rightly excuses a doubtful twin that gave way. **Looser** than needed, since it does not check that the twin was doubtful |
| `bandwidth.yaml` | **Looser** at full size, where it now has standbys. The small one keeps the race with the deadline |
| A rebuild's window from 3 to 8; copysets remembered, from none to one a shard | **Looser**. Both follow the planner's design, and neither is a promise |
| Password files | **Looser**: only short stray lines are refused. The rest is an open bug, `TestOpenBugALongTitleIsAPassword` |
| First routes | **Looser**: 2.5 million a second, not one million, [by design](routes-and-dials.md) |
| 2 s from each call's turn | The old count added up calls that each met the limit. **Looser** for a pipeline as a whole |
| `b3a5314`: the calls of a flush, and an import under another rule | Outdated, and as strict, except that nothing there checks that a flush's first, lone call is given up |
| `842bb99`, `e8e600a`, `7a341c6` | As strict, or stricter |
| `ef86866` | The same draws, now from a seed. **Looser**: the audit asks again for up to a minute if `locate` gets no answer, and for 10 s if `status` gets none |
| `.ci/run` | Unchanged since `805eb72`. Its last three changes drop no test. They lengthen some timeouts |
| The audit's load, network and shared tests; the revive, sample and formats tests | As strict, or stricter |

## Tests that had never been seen to fail

### A first part

Each bug was planted once, through an overlay at `3a414cb`, on a loaded machine. No test was changed, and none was run beside it without a plant.

| Tests | Planted | Result |
|---|---|---|
| The audit's `TestAcrossTags` | Locks are ignored | Caught: the accounts' total is wrong |
| `TestGivenUpWrites` | No call waits at a fence | Caught: writes land late |
| `TestCopiesOfTransfers` | Shards are copied as they are now, in two ways | It fails, but because the backup refuses such copies. See below for its own check |
| The simulation's two tests of locks that outlive a gateway, and those of upset transactions and of backups | A long patience; no errand straight to a planner; a release after an unanswered decision; dropping all that is prepared | All four caught |
| `TestConvoysKeepEachPipelineInOrder`, `TestContentionStarvesNobody` | Their plants in `test/mutants` | Caught in 10 and 9 seeds with `-all-seeds`, as CI plants them. The default seeds miss both |
| The 8 tests of datagrams in `transport` | A replay; a datagram's own address believed; no resend; no limit of one; no flush; a repeated header; no check for a stuck connection; no datagrams | Each test fails for some plant. **None notices** gathered polls that leave before the flush, which costs only system calls |
| The 8 tests of routes in `router` | An older route taken; no query by name; needless queries; no jitter; four errors in connecting ahead | Each test fails for some plant |
| The 12 tests of the detector in `roster` | Ten bugs in alarms, budgets, roll calls, pauses and timeouts | Each test fails for some plant |
| The 8 unit tests of `cf4a7ab` | Nine parts of its fix, taken out one at a time | Each test fails for some plant |
| The 3 tests that `d20df31` added to `router`, with that of a harmful write | Each one's fix, taken out | Caught |
| Seeds of two clusters | No refusal | Caught in `dispatch`. No Go test of the restore command itself was found |

### All that `3b3970b` added

It added 186 test functions and 26 stories. Two of the functions have since been replaced, and 35 are above. Of the other 149, **148 have been seen to fail, and `TestBusyCell` has not**: it needs eight processors, and this review had four.
All 26 stories have: 8 by their plants in `test/mutants`, and 18 here. Its other changes to tests that already existed were not tried, except for the five parts in the table.

The bugs were planted at `3913ea9`, on a loaded machine. For 109 unit tests and the stories, a program forced one condition or dropped one statement at a time, among those that the test runs and few others do.
A crash or a hang did not count, and each test had just passed unplanted. A model read each result, and chose a plant itself where there was none, or none that bore on the test's name. So each test notices some such bug, which does not show that each of its assertions can fail.

**Three tests missed the bug that they are named for.** Each keeps its cases and limits, passes unplanted, and now catches the plant. The model that found this mended them.

| Test | Planted, and missed | Why | Now |
|---|---|---|---|
| `TestALongPathIsNoCongestion` | The whole round trip counts as queueing | Four calls were in flight, and the least window is eight | Also at six times the load, which catches a least trip that never rises too |
| The audit's `TestClosedLoopsAreSlowedNotRefused` | Refusals after 800 ms, after 150 ms, or at once | Its clients never filled the window | 2,000 short pipelines follow. Refusals after 150 ms are caught |
| `TestABatchOfAClientThatOnlyEndsItsInputIsServed` | No grace for such a batch | It tried until one was served, and in time one ends before its client's input does | Five in a row must be |

| Tests | Planted | How it failed |
|---|---|---|
| `TestCopiesOfTransfers`, `TestBackupsAmidFaults` | Neither a replica nor the backup heeds the cut | The restored total is wrong, for a backup and for an export |
| `TestOverloadRefusesCleanly` | One refused call in 100 is sent | Refused writes are applied |
| `TestOverloadStaysInItsCell` | One cell's queue refuses another's calls | 3,142 requests to the others fail |
| `TestOverloadDuringASilentLoss` | No promotion while the cell has queues | It does not heal. It passes unplanted |
| `TestPollsByUDP` | A lost datagram is awaited for good | Polls never return to UDP. It passes unplanted. No wrong answer by UDP was planted |
| `TestGarbageDatagrams` | Noise is answered | It sees the answer |
| `TestLongPipelines` | No order across tags, and a close is ignored | Both its checks: of order, and of late writes |
| `TestPowerCutsDropUnsyncedWrites` | An acknowledgement before the sync; no sync at all | Saved writes are lost; the cluster does not return |
| `TestStaleRoutes` | A gateway keeps its first routes, and does not search | A woken gateway fails requests. It passes unplanted, and also if the gateway still takes the planner's word of who leads |
| `TestSwapsUnderATroubledPlanner` | Relays are dropped | It does not heal. It passes unplanted |
| `TestCheckOfAppendsBites` | Three rules taken out of the check | One case for each |
| The 4 scenarios of a backup's cut | The cut is not heeded | Three restore a wrong total. That of parked shards passes, and fails if a backup insists on telling them |
| 12 tests of the simulation: losses, twins, witnesses, a relay, a suspend, a slow machine, storms | Each one's rule, taken out | All caught. The storms need `-all-seeds` for a gateway with no window |
| The other 115 unit tests | See above | All caught. Two plants were not: see below |
| `TestStormMutants`, `TestTransactionMutants` | A plant that does no harm | Each says that nothing caught it |
| Three parts of `TestSecuredCluster` | A tool checks no certificate; `SIGPIPE` ends a gateway; a restart is not logged | Each is caught |
| Two workloads of `test/clients` | No command across tags | Both are refused |

`TestAPipelineOfAnyLengthIsServed` fits in a connection's 64 MiB, so it notices a gateway that stops reading ahead only if that limit is lowered too. `TestAPipelineIsReadOnWhileItsRepliesAreUnread` catches it as it is.
`TestCountedKeysAreNotTakenForSomeShards` catches a lower `leastSlotsMissed`, but passes without `leastSlotsUsed`.

Of seeds 1 to 1,000, only [675](bugs/learner-added-again.md) fails unplanted. Seed 4300004313 did at `12d510f`, with "the sweep held up a writer": its story begins 0.3 s after a long partition, while the gateway still refuses at once. That check is not mended.
