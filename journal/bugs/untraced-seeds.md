# Seven failing seeds were never traced (open)

**Found by** a sweep of the simulation, on work that was not merged.

**How it showed.** Three had a shard without a leader or a majority. None lost a write.

**Cause.** Unknown. That work and the seeds' numbers are gone, and a seed replays only on its own source.

One more can be replayed, and has not been traced either: seed 17994982080285 at `66e4486c`, built with the tag `invariants`, ends with a shard that has no leader. It was the one failure in 7,125 fresh seeds on four commits.

**Fix.** None. A new sweep has to find them again.

**Test.** None.
