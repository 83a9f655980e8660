# A wave that was taken for a shutdown lost a cell's data

**Found by** a model-made test of replication and membership.

**How it showed.** Four of five machines got 30 s of notice, and the fifth 24 s later. Replacements started just after the four had gone. No shard had parked, so the fifth could pass nothing on, and all four shards were lost with it, in 2 of 2 runs. `54dfc73` does the same.

**Cause.** The [fix for a shutdown of all](shutdown-of-all.md) kept a shard from parking on any last voter with 30 s or less, while no machine of the cell stayed.

**Fix.** The first narrowed that rule to deadlines at most 5 s apart, which left the loss for those, and made slower shutdowns need `recover`. Now the guess is gone.
A leaving machine hands its copies to any machine that outlasts it, with no majority, and `recover` finds them. A cell in which every machine has only a signal never parks, and one with a cloud's notices always does.

**What else was tried.** See [the last copies of a shard](../last-copies.md).

**Cost.** If every machine of a cell gets `SIGTERM` and none returns, the shards need `recover --accept-data-loss`, even where a long gap used to let them move by themselves.

**Test.** `TestAWaveOfSignalsLosesNoWrite`, `TestAShardParksOnALastVoterThatHasTime`, the story `salvage_after_a_wave_of_signals`, and in `test/faults`: `wave_of_signals`, `wave_24_s_apart`, `last_one_not_parked` and `stop_all_last_lost`.
