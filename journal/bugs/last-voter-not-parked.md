# A wave that was taken for a shutdown lost a cell's data (open)

**Found by** a model-made test of replication and membership.

**How it showed.** Four of five machines got 30 s of notice, and the fifth 24 s later. Replacements started just after the four had gone. No shard had parked, so the fifth could pass nothing on, and all four shards were lost with it, in 2 of 2 runs. `54dfc73` does the same.

**Cause.** The [fix for a shutdown of all](shutdown-of-all.md) kept a shard from parking on any last voter with 30 s or less, while no machine of the cell stayed.

**Fix.** That rule now holds only where the voter outlasts those that are due by at most 5 s, or where the deadlines look like a loop of signals: no notice from the leader's cloud, and no pause of over 5 s up to that voter's (`strandedUntil` in `replica/parking.go`).

**What else was tried.** The first was built and run, and the others only worked through:

| Remedy | Why not |
|---|---|
| Always park | It mends what is left. But after a plain loop of `SIGTERM` and a reboot, all 32 shards stayed down (`test/faults/shutdown_all.py`). With the fix, loops with pauses of 0.3, 2 and 4 s came back by themselves |
| The 5 s alone, without the series | So would a loop over a large cell, where a shard's last two voters can be far apart |
| Copy a shard that has no majority from its last voter, for `recover` to use | It would cost no other run, but is a new kind of move |

**Cost.** A shutdown by `SIGTERM` with a pause of 5 to 27 s before a shard's last voter now parks the shard on that voter, as a longer pause did.
If it then reboots, or does not return, the shard needs `recover --accept-data-loss`, and in the second case `--nothing-else-runs` too. A model-made test of this fix showed that in 3 of 3 runs, where `3913ea9` served by itself. No write was missing.
The fix stays: when the shard must decide, that run and the one that lost all data are the same, and differ only in which machines start afterwards.

**What is left.** A shard is still lost if its whole cell goes for good, it has not parked by that rule, and new machines come only between its last two voters' deadlines. Until then the nodes see just what they see in a shutdown.

**Test.** `TestAShardParksOnALastVoterThatHasTime` and `test/faults/last_one_not_parked.py`. `TestOpenBugAWaveOfSignalsIsTakenForAShutdown` is expected to fail, and so is `test/faults/stop_all_last_lost.py`, which shows the cost.
