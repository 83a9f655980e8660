# One clock that was left ahead after a mended jump ruled for ten minutes

**Closed by** [running time](../running-time.md). No time is held over any more, and no wall clock moves a lifetime. `test/faults/clocks/one_clock_left_ahead.py`, `TestOnlyAMajorityOfTheCellChangesTheDate`. The rest is as it stood before.

**Found by** a model-made test of the core, which stepped the clocks of real processes.

**How it showed.** All clocks were an hour ahead for 4 s, and all but one were mended.

| The clock left ahead | Result |
|---|---|
| The planner's | The status advised `trust-clocks`, which deleted 19 and 36 of 100 keys that had 29 minutes left |
| A gateway's | A lock of 2 s had an hour left |
| A leader's | Keys expired up to 990 ms early |

**Cause.** So that late frames do not drag it back, a process holds the time that its peers once bore out, as long as its own clock agrees. Peers that are mended look just like late frames.

**Fix.** What is owed to a jump is not held for expiry, for `trust-clocks` or on a gateway (`cluster/clock.go`). A node knows that from its ceiling.
A gateway has none. It holds no higher time for ten minutes after its own clock has jumped, and none that is over 10 s above its readings.

**What else was tried.** A first form held no jump for any purpose. Until an operator trusted a jump, late frames would then have dragged a leader's time back, and it would have taken writes after their hold. So deadlines keep the old rule.
A second took all above a second below the ceiling for a jump. But a ceiling that was learnt from late frames is lower than that, and keys expired late (seed 3812004962). So only what passes the ceiling counts.

**What it missed.** A model-made test of the fix found four more forms, which `3913ea9` has too.

| Form | Cause | Fix |
|---|---|---|
| With two of five machines down, `trust-clocks` still deleted 100 of 100 keys | Among a bare majority, one fast clock keeps the agreed time from falling | The command refuses unless fresh readings of a majority show that time |
| A node that was left 20 s ahead took a true notice for a false alarm, and shards lost their majority. So did all nodes after a jump that was not mended | Each of the three times that must outlive a notice came from its one clock | The time of expiry must outlive it too, so after a true jump a false alarm lasts that much longer |
| A gateway whose clock jumped 2 s after the nodes' still held the jump. Locks lasted too long, and 28 of 28 writes landed after their `UNKNOWN` | It had followed the nodes before its own clock told of a jump | It holds nothing that its own clock had not reached (`TestAGatewayHoldsNoJumpThatItsClockJoinedLate`, `test/faults/clocks/gateway_jumps_last.py`) |
| So did a gateway whose clock had been an hour ahead all along, and 1 of 40 confirmed writes was overwritten | Its own clock never jumped, and had reached any time | While its clock is ahead it holds no higher time than before, so one that always is has no holdover (`TestAGatewayWhoseClockIsAheadAllAlongHoldsNoJump`, `test/faults/clocks/gateway_always_ahead.py`) |

**Cost.** A gateway whose readings are over 10 s old, as after a pause, may need one more round trip for a write.
A node that is left ahead after a jump of under a second, which the cell believes, still holds that for ten minutes. A gateway that is left up to 10 s ahead still lengthens lifetimes by that for ten minutes, if it started during the jump or the jump outlasted ten minutes.

**Test.** `TestOneClockThatIsLeftAheadAfterAJumpCountsForNothing`, `TestOnlyATimeThatMostClocksStillShowIsTrusted`, `TestClocksThatJumpedBeforeANoticeDoNotOutliveIt`, and in `test/faults`, `one_clock_left_ahead.py`, `left_ahead_bare_majority.py` and `left_ahead_drops_a_notice.py`. `TestOpenBugOneClockThatIsLeftAheadAfterASmallJumpIsHeld` shows what is left.
