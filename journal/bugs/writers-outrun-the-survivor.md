# Doomed voters saved writes that the last survivor never got

**Found by** an independent, model-made test of waves. `ce999f9` does the same.

**How it showed.** Four of five machines got 30 s of notice, and the fifth had a thin link that clients outran. About 20 s of acknowledged writes were lost. With all five doomed and one new learner, whole shards were.

**Cause.** Only parking stopped writes, and it needs a voter that has caught up. A slow voter was passed over, and a learner allowed writers megabytes.

**Fix.** While three voters are doomed, writers may be ahead of the best survivor only by an amount that shrinks to nothing with the time left (`replica/survivors.go`).

**What else was tried.** The first version counted only members that were present and answering. A learner that is still fetching is not present, so one check failed. A survivor whose link is full can be taken for silent,
and the other check then failed once in two runs. A survivor that was restarting lost writes in the same way, so none is taken in the last 30 s while all are silent. Those of the moment before the verdict can still be lost, which takes four pools and a crash. A bound in time was not built: one second of writes can take a thin link ten. Nor was acknowledging only what a survivor holds: it stops all writes during a fetch, and as `UNKNOWN`.

**A second cause.** With that alone, `writers_outrun_the_last_voter.py` still failed 3 runs of 8. In the one that was traced, writes stopped at the notice, and those that died were from the 10 s before it.
The survivor lacked 2.7 MB of one shard's log, and took a quarter of that in 30 s. The shard had about 130 KB, so a snapshot would have been far cheaper. But a leader replays the log until it has spooled several times its memory for logs.
Such a survivor is now told to fetch the shard once it lacks twice its size. That alone failed 3 runs of 12, presumably since the log kept the link full. With no entries sent meanwhile, none of 14 runs lost a write.
One of those 14 failed otherwise, and was not traced: a session was read 1.25 s after its time.

**Cost.** Such a shard refuses some writes as busy, unless a survivor leads it. A survivor that cannot fetch from its leader gets no log either, for as long as it is that far behind and three voters are doomed.

**Test.** `TestNoWriteIsSavedThatTheLastSurvivorCannotGet`, the stories `writers_wait_for_the_last_survivor` and `survivor_far_behind_fetches_the_shard`, and in `test/faults`: `writers_outrun_the_last_copy`, `last_voter_restarts_in_a_wave`, and `writers_outrun_the_last_voter`.
