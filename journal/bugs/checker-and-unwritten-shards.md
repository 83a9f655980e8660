# The simulation expected a leader of a shard that rightly waited

**Found by** the simulation: seeds 2710007848 at `805eb72`, and 2700014345 at `cb26338`.

**How it showed.** A shard had no leader 2 minutes after the faults. One voter was gone, and two or three had lost power.

**Cause.** The checker's. Voters that have never held a write give up on an absent one after 65 s, and it counted on that. But a leader had taken the shard's first write into its log.
Once they were sent that, they went back to waiting, as [the guarantees](../../docs/guarantees.md#where-a-shard-waits) say.

**Fix.** The checker counts on it only while no replica has held a write, and no leader could take one (`detsim/edge.go`). Since then [only founders give up](two-old-disks.md), written or not, and it asks the replica.

**What else was tried.** Nothing was built. Judging a voter by its disk at the start would end the wait, but would let two images from before the first write outvote the absent voter even when the others show that there were writes.

**Cost.** Mixed seeds strike a new shard a little less hard.

**Test.** `TestTheCheckerKnowsWhenAnUnwrittenShardWaitsForItsAbsentVoter`.
