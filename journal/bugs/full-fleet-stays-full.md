# A full fleet stayed full after the keys that filled it were deleted

**Found by** a model tester, on real processes (`full_fleet_stays_full_after_deletes`).

**How it showed.** 200 MB of padded values took 1 MB. 39 MB of random values filled the fleet, and were deleted. The status still counted 39 MB, and writes were refused for good.

**Cause.** The store knows how many raw bytes of a shard are garbage, but not which. It took the oldest tables for the garbage. Those took next to no space, so no merge was due, and only a merge corrects the guess.
The guess also erred the other way. If newer, well compressed rows were deleted, old random ones counted for nothing. A copy or a merge was then many times its plan.

**Fix.** Each question now gets the answer that is safe for it (`store/packing.go`, `store/policy.go`).

| Question | It assumes that |
|---|---|
| How large is the shard, its copy or its merge? | The live rows are those of the worst compressed tables |
| Is a merge due? | The garbage is in the worst compressed tables |
| Is a merge due on a node that is full? | The garbage did not compress at all, since one table may have both kinds |

Where all tables compress alike, the first two are what they were.

| Option | Why not |
|---|---|
| Always take garbage for incompressible | Values that shrink fivefold would be rewritten five times as often |
| Count a shard at the size of its tables | Both halves of a split would count in full, and young clusters split all their shards at once |
| Measure, by merging a sample of blocks in memory | It is exact, but a second kind of background read. Not built |

**Cost.** While a node is full, it merges a shard for raw garbage of a 64th of the shard's stored size. So overwrites of well compressed values cost more processor time there.
A node with room may count deleted rows for up to a fifth of a mixed table, until it fills or the garbage grows.

**Test.** `TestRemovedNoiseBesideCompressedRowsIsMergedAway`, `TestOldNoiseCountsInFullWhenNewerCompressedRowsAreRemoved`, and the script, in which all 39 MB now fit again.
