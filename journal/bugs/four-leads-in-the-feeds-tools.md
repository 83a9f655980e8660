# Four leads in the feed's tools

**Found by** model testers, as leads. Three were from reading, and each was then shown by the test that is named.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a reboot just before a move out, every new lifetime was short by the downtime | An export looks at the clocks every 30 segments. One that had reached the feed's end never looked again, and neither did the cut-over | The cut-over looks once more, and loads the base again if the tie has drifted | `reboot_shortens_an_exports_lifetimes` |
| A change that a recovery or a snapshot had taken from its shard could be applied over the next base | It had been fetched, and waited for a transaction's part in another shard. So it was released behind the gap, and behind the base that made up for that | The gap is named again once the shard's earlier changes are released | `TestNoChangeOfALostHistoryComesBehindItsLastGap` |
| `restore --until --hashes` failed for a gap in other hashes | It replayed their records too, and an edit found no key | It replays only the wanted hashes | `TestAGapInOtherHashesDoesNotBarARestore` |
| With an added cell whose clocks were five minutes behind, the feed's dates flipped from round to round, and an undo changed nothing | The shipper read a founded cell's clock at each of its shards in turn, and some had moved | It keeps to one shard until that fails | `added_cells_clocks_flip_the_feed` |

**Cost.** Such a shard may get two gaps, and the feed two bases. The feed goes by the clocks of whichever cell has that one shard, which need not be the right ones.
