# The source's fence and its lifting crossed (open)

**Found by** a model tester, on real processes (`late_fence_outlives_its_lift.py` and `second_cut_over_lifts_the_fence.py` in `test/faults`), and by a model-made review.

**How it showed.** A delayed fence landed after its lifting, and neither side took writes. The slower of two cut-overs lifted the other's fence, and both did. A rerun that failed left a killed run's fence standing.
A fence that was lifted and raised between two runs hid writes. A restart opened the source.

**Cause.** Nothing ordered the commands of different connections, and nothing recorded whose fence it was or what it had replaced.

**Fix.** Cut-overs take turns, in a record in the home shard that changes by compare-and-swap (`turn.go`, format 7). The decision is one such swap, so a run that was overtaken or has given up cannot decide.

- A run names its connections after its turn, confirms the turn, ends earlier turns' connections at the server, and only then changes the setting. Of two runs, the earlier either fails to confirm, or has connections that the later one sees and ends.
- It lifts on a spare connection that it named before. That needs no word from the cluster, so the source reopens even if the cluster is gone.
- The fence is the old setting plus 999, and the record lists the servers. So any run can lift it.
- The decision records each master's process and count of changes. A rerun that finds others compares every key again.
- `CONFIG REWRITE` makes the fence, and its lifting, outlast a restart. It is tried before writes stop, and must succeed before the decision. A server that cannot save stops the cut-over, until the operator names it in `--retired`.

**What else was weighed.** Ordering at the source alone needs no new format. But a loser could then spoil a winner's decision, after which the follower cannot go on.

**Cost.** A cut-over needs format 7 and the right to `CLIENT`, and rewrites the source's files of settings.

**Still so.** A server whose file is made anew at each start takes writes after a restart. It accepts the rewrite, and Redis keeps nothing that refuses writes among its data, so no command can tell or prevent that.

**Tests.** `cutover_test.go`, on real servers behind a proxy that holds one packet, with two planted bugs. `TestAPausedCutOverIsOvertaken` runs a second cut-over before each write of a first, and found nothing. `TestOpenBugASourceWithNewSettingsTakesWritesAfterARestart` shows what is left.
