# Doomed voters saved writes that the last survivor never got

**Found by** an independent, model-made test of waves. `ce999f9` does the same.

**How it showed.** Four of five machines got 30 s of notice, and the fifth had a thin link that clients outran. About 20 s of acknowledged writes were lost. With all five doomed and one new learner, whole shards were.

**Cause.** Only parking stopped writes, and it needs a voter that has caught up. A slow voter was passed over, and a learner allowed writers megabytes.

**Fix.** While three voters are doomed, writers may be ahead of the best survivor only by an amount that shrinks to nothing with the time left (`replica/survivors.go`).

**What else was tried.** The first version counted only members that were present and answering. A learner that is still fetching is not present, so one check failed. A survivor whose link is full can be taken for silent,
and the other check then failed once in two runs. A survivor that was restarting lost writes in the same way, so none is taken in the last 30 s while all are silent. Those of the moment before the verdict can still be lost, which takes four pools and a crash. A bound in time was not built: one second of writes can take a thin link ten. Nor was acknowledging only what a survivor holds: it stops all writes during a fetch, and as `UNKNOWN`.

**Cost.** Such a shard refuses some writes as busy, unless a survivor leads it.

**Test.** `TestNoWriteIsSavedThatTheLastSurvivorCannotGet`, the story `writers_wait_for_the_last_survivor`, and `test/faults/writers_outrun_the_last_voter.py` and `writers_outrun_the_last_copy.py`.
