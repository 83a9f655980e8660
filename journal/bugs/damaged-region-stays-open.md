# After a forced cut-over, a damaged first region took writes, and dropped those that were left out

**Found by** two model testers, on real processes. A third found the last face.

**How it showed.**

- While one shard of the first region was down, its shipper shut no shard, or all but the first. Both regions acknowledged writes to one key.
- After `recover` had recreated the first shard, `backup --cut-over` said that the cluster had "moved on". It left the cluster open, wrote no `lost`, and had the sound shards delete their unshipped changes.
- The follower had stopped at a gap. `lost` had only the changes after the feed's end, so 50 seconds of orders were in neither list.

**Cause.** Only the first shard was asked whether the cluster still belonged to the feed, and it had to answer before any other was shut. The first region also did not know where the follower had stopped.

**Fix.** Any one shard that keeps changes for the feed shows that the cluster belongs to it. Each shard is then shut as soon as it answers. Shards give up their changes only once `lost` has ended, and a retired cluster follows no other before that.
The second region writes where it has stopped into the feed's place, and `lost` begins with a copy of the segments from there.
The shipper reads those for the transactions that a silent shard had torn. It would otherwise take their late parts for a gap.

**Cost.** A shipper that finds a forced end waits for as long as a shard is down. The way back is refused until `lost` is whole, or `--unfollow` has dropped it.

If `recover` has recreated every shard, nothing ties the cluster to its feed. That needed [another fix](both-regions-open-in-corners.md).

**Tests.** `TestEachShardIsShutThoughAnotherIsDown`, `TestAnyShardShowsThatAClusterIsStillTheFeeds`, `TestARetiredClusterFollowsOnlyOnceItsChangesAreShipped` and `TestARemainderBeginsWithTheSegmentsThatTheFollowerLacks`.
The scripts are `down_shard_keeps_a_lost_region_open`, `lost_region_drops_its_remainder`, `recovered_region_is_never_stopped` and `lost_omits_the_writes_after_a_gap`.
