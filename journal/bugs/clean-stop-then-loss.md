# A clean stop, a reboot and one lost voter need `recover`

**Found by** a model-made reading of the cost of [the fix for two old disks](two-old-disks.md).

**How it showed.** Five nodes were stopped, their machines rebooted, and four came back. 80 s later no key could be read. That held for `SIGTERM` at once, `SIGINT` at once, and graceful stops in turn.
The changelog had said that `SIGINT` to all avoids it. It does not, since it writes no stop record. `SIGUSR1` to all at once did, in 9 of 9 runs with five nodes and 3 of 3 with nine, and with seven [since a later fix](stop-at-once-leaves-no-record.md).

**Cause.** Two of the four have no proof, and with the fifth they are a majority. Below, C and D are those two, E is absent, and A and B are the others.
The argument takes one thing as given: **nodes that restart without a reboot count at once**, so that C, D and E can serve by themselves.

| Run | After all have stopped |
|---|---|
| Harmless | The machines reboot. A, B, C and D start |
| Harmful | The disks of C and D are imaged. C, D and E start without a reboot, and save a write. All lose power. A, B, C and D start, C and D on their images |

The four have the same disks and no marks in both runs, and hear the same. If they serve in the first, they lose a write in the second, which has only two old disks. What remains is whether each order allows the second run.

| Order | Why C, D and E can serve alone |
|---|---|
| `SIGINT`, in any order | It is a crash, so all three have their marks |
| `SIGTERM` at once, in a cell of under nine | All three keep their marks |
| In turn, and E among the shard's last three | C and D were last in the cell, or they would have a proof. If E stopped after one of them it has its mark too. If just before, they may be its only witnesses. Otherwise the next row holds |
| In turn, and E earlier | A stopping node tells nobody. So let E only be cut off at that moment, keep running, and be reachable again when C and D restart |
| `SIGTERM` in turn | Shards park on the last machines: see [the shutdown of all](shutdown-of-all.md) |

So a stopped cell of five cannot survive both of these, whatever the protocol: any two lost without a reboot, and any one lost with a reboot. Nor can it survive two lost with a reboot, since the other three may have served.

**Fix.** `SIGTERM` now makes the choice that `SIGUSR1` makes: every node leaves a stop record, and gives up its mark (`shutdownWitnesses`). That signal mostly comes from a machine's shutdown, which erases the mark anyway, and one loss is likelier than two.
Its witnesses include the machines that have stopped since its own signal, so a loop works as well as signals at once. The rules for a claim are unchanged. `SIGINT` and `SIGUSR1` in turn stay as they were, which is as good as a crash.

**What else was tried.** No code. These were worked through:

| Remedy | Why not |
|---|---|
| Give up the mark at every stop, for witnesses that have stopped too | That drops the premise. A cell that is stopped and started without one zone then stays down, as `test/faults/stops/stop_all_then_zone.py` once showed. So does the third of three voters after a restart, since it cannot tell stopped machines from dead ones |
| Keep both, and have a start on the mark tell a few witnesses, and one without it ask nearly all | It also drops the premise, though it would outlast a zone in a cell of six to eight. In one of five the two sets cannot share two witnesses |
| A farewell, so that A and B know that E cannot count without them | The only one that costs no other run, and it mends only the fourth row. It is a new case in which two doubtful voters count, on the word of others, and was judged too great a risk to writes for that |

**Undone for five.** That made a cell of five worse than after a crash, and than release 0.8: without a reboot it needed four machines back, where three had done (`five_stop_then_zone.py`).
By the argument above only one of the two can hold, even if only whole zones may stay away: the two sets of three that a zone leaves cover all five machines, and each such set rules out the loss of any of its members after a reboot.
The rule is that an orderly stop is never worse than a crash, so a node with just four witnesses keeps its mark again. It does so only while all its shards have five voters, since fewer could not elect at all after a reboot.
That also takes the last five of a larger, slow shutdown for a cell of five, as a model tester found (`slow_shutdown_of_six_counts_as_a_crash.py`). Counting the machines that `SIGTERM` had stopped before mended that.
But another tester then showed that a cell of five which had once replaced a machine needed four back again (`cell_of_five_after_a_replacement_needs_four.py`). The five see the same in both cases. The second is worse than a crash and than 0.8, and the first is not, so the count was undone.
An operator who means to reboot has `SIGUSR1`. Reading from the init system whether the machine is going down would serve both cases, and was not built.

With signals 10 s apart a cell of five is still worse off than in release 0.8, as that tester showed (`five_stop_in_turn_then_zone.py`, which is expected to fail). Gaps of 7.5 s held.
Keeping the mark also if some of the four had stopped before the node's own signal did not mend it, and was dropped. The cause was not traced.

**Cost.** After `SIGTERM` and a reboot, a cell of five needs all five back, as after a power loss. That is probably the likelier of the two cases. A cell that is down to three needs all, with or without a reboot, and so is still worse than after a crash: without records it would never elect after a reboot.

**Test.** `TestACellReturnsFromAShutdownAndAReboot`, `test/faults/stops/six_stop_then_loss.py` and `five_stop_then_zone.py`. `TestAShutdownOfFiveIsNoWorseThanACrash` failed before the undoing, and has a planted bug. A first form of the first test lost two of seven after a reboot, and failed: that takes nine, as it does after `SIGUSR1`.
`TestOpenBugFourOfFiveWaitAfterAShutdownAndAReboot`, `TestOpenBugTheLastFiveOfALargerShutdownWaitAfterARebootAndALoss`, `clean_stop_then_loss.py`, `slow_shutdown_of_six_counts_as_a_crash.py` and `stops_in_turn_then_loss.py` are expected to fail. `TestOneVoice` plays the harmful run as "images of a graceful stop".

**Since then.** Any three of five restart after a shutdown, and `five_stop_in_turn_then_zone.py` holds. The wait after a reboot is a term ([copies never elect](../copies-never-elect.md)).
