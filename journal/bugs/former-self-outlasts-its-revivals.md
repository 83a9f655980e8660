# A former self still wins once its first revival has left the list (open)

**Found by** a model tester of the [fix for former selves](former-self-wins.md), on real processes.

**How it showed.** Images were drained and restarted six times behind a cut. After it had healed, all 60 keys had overwritten values, and the status was healthy.

**Cause.** By reading: a configuration keeps only its last revivals. If all of those are from later versions than the true shard has, that one looks like an earlier stage of the same history, and the higher version wins.

**Fix.** None.

**What else was tried.** The list grew from four to eight, and histories that provably differ now halt. That passed six restarts. With ten, the check failed as before in its one run. Left to try: an earlier stage cannot have a leader with a live majority beside a later one, so a planner that sees both could halt them.

**Test.** `former_self_outlasts_four_revivals.py`.
