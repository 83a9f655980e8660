# After a gap, a lost region costs more than two seconds

**Found by** reading the manual against the code.

**How it shows.** One gap in one shard stops the follower until a base that began after it is whole. If the first region is lost meanwhile, the second lacks everything since the gap, in all shards. The cut-over has always named that time, but the manual said "the last second or two".

**What changed.** The manual says so. A base that failed, as while a recreated shard waits for its keys, was tried again after a pause that doubled up to six hours. While the feed lacks a base, the pause is now four minutes at most.

**What did not.** The follower still stops. To go on in the other shards would open a region with halves of transactions, and edits that fit no key. A base of only the gap's hashes would shorten the wait, but needs a cut that agrees with the feed, and was not built.
The changes after the gap are in the feed, and the cut-over prints the command that lists them. One follower also carries [fewer changes](../second-region.md) than the largest fleet makes.

**Test.** `TestABaseThatIsAwaitedIsTriedAgainWithinMinutes`, `TestAnUnplannedCutOverNamesItsLossAndFencesTheShipper`.
