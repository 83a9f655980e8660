# Seven failing seeds were never traced (open)

**Found by** a sweep of the simulation, on work that was not merged.

**How it showed.** Three had a shard without a leader or a majority. None lost a write.

**Cause.** Unknown. That work and the seeds' numbers are gone, and a seed replays only on its own source.

**Fix.** None. A new sweep has to find them again.

**Test.** None.
