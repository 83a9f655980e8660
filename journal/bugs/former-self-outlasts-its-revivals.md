# A former self still wins once its first revival has left the list

**Found by** a model tester of the [fix for former selves](former-self-wins.md), on real processes.

**How it showed.** Images were drained and restarted six times behind a cut. After it had healed, all 60 keys had overwritten values, and the status was healthy.

**Cause.** By reading: a configuration keeps only its last revivals. If all of those are from later versions than the true shard has, that one looks like an earlier stage of the same history, and the higher version wins.

**Fix.** A full list that shares nothing with an earlier version no longer passes for its successor (`History.HasForgotten`). Such a history removes, replaces and leads no replica of that version which has lately had a leader, and a gateway keeps a route to other machines.
When two groups serve one shard, the planner has the earlier one change its configuration (`planner/doubles.go`). A deposed leader cannot. If it can, both are halted. That needs no list, so within a cell it holds below format 7 too.

**What else was tried.** The list grew from four to eight. That passed six restarts, and failed with ten.

At first such a replica was kept for good. A model tester then lost writes with no snapshot at all: two machines were away for ten restarts of the rest, never caught up, and refused the rescue copies of a wave
(`returners_never_catch_up.py`, `TestMachinesThatMissMoreRevivalsThanAreListedCatchUp`).

**What is left.** A true shard without a majority looks just like those two machines, and is still overwritten. `TestOpenBugAFormerSelfThatRestartsOftenBeatsALeaderlessShard` shows that. With two restarts in its place, none of eight seeds rolled back.

**Cost.** Both sides halt until one is stopped. A machine that is away while all its shard's other voters restart together eight times waits 10 s to catch up. Rolling restarts no longer count.

**Test.** `former_self_outlasts_four_revivals.py`, with `former_self_restarts_six_times.py` and `true_shard_restarts_often.py`. `TestAHistoryThatHasForgottenWhereItCameFromSucceedsNobody`, and `TestOfTwoGroupsThatServeAShardTheEarlierIsChallenged` with a plant.

**Since then.** It is fixed: no revival is dropped from a list ([copies never elect](../copies-never-elect.md)). `TestAFormerSelfThatRestartsOftenDoesNotBeatALeaderlessShard` is the test.
