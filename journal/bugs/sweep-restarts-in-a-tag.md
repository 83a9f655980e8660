# Frequent elections kept the sweep from the end of a large tag

**Found by** a model's reading of the journal, and then shown in the simulation.

**How it showed.** One tag had 15,000 keys, and the leader changed every 4 s. An expired key at the tag's end was still stored after a minute. No answer was wrong.

**Cause.** A new leader starts its pass at a random hash, and all keys of a tag have one hash. So each began at the tag's first key.

**Fix.** From format 4, while searches end in the tag in which they begin, the leader logs its place once a second. The next one starts there.

**What else was tried.** Nothing. The sweep's debt is still forgiven at an election, which delays a pass and no longer undoes it.

**Cost.** One small entry a second during such a pass.

**Test.** `TestFrequentElectionsKeepNoKeyOfALargeTagFromTheSweep` in `internal/lab/detsim`.
