# Readers went on in another history of the feed

**Found by** model testers, on real processes.

**How it showed.**

| Trigger | Outcome | Check |
|---|---|---|
| The cluster starts from snapshots, and writes before its shipper is back | The feed lacked 100 of 300 writes, with no gap | `feed_skips_writes_after_snapshots` |
| The second region starts from snapshots of different moments | It had about half of 300 orders after a planned cut-over | `follower_skips_changes_after_snapshots` |
| Backups are moved without their feed | The new feed took an old base for its own | `new_feed_takes_an_old_base` |
| The place is replaced by an earlier copy | A consumer and a follower each lacked some 200 orders | `reader_misses_a_rewritten_feed` |
| The place is unmounted for ten seconds | The shipper wrote beneath the mount point, and the shards deleted those changes | `unmounted_place_leaves_a_silent_hole` |
| A cut-over ends the feed | `changes --until now` exited with 0, and the next feed's positions began again at 1 | `changes_is_silent_at_the_end`, `ended_feed_looks_current` |

**Cause.** Changes, segments and lines were known only by numbers that can be given twice.

**Fix.** Each position now names its history. [Positions in the feed](../positions-and-histories.md) has the design, its cost and what is left.
Its first serial kept a wrong clock's date, which a model tester found (`positions_fall_after_a_clock_step`).
It also missed one position. A base knew its changes by the log's index, which a start from snapshots uses again, so it hid later writes (`base_hides_writes_after_snapshots`). It now has each shard's last change too.

**Test.** `TestAStartFromSnapshotsMakesAGapAndAPowerLossMakesNone`, `TestAShardThatGoesBackMakesOneGapWhateverItsNumbersHaveReached`, `TestASecondRegionIsRefilledAfterAStartFromSnapshots`, `TestABaseOfAnotherFeedIsNone`,
`TestNoReaderGoesOnInARewrittenFeed`, `TestNoSegmentCountsAsStoredBeneathAnUnmountedVolume`, `TestAReaderFailsAtTheEndOfTheFeedAndAgainFromThere` and `feed_meets_clocks_and_places`. The simulation unmounts and reverts the place.
