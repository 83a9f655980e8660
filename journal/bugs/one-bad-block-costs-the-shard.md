# One bad block in a small table cost every key of the shard

**Found by** a model tester, on real processes (`one_bad_block_costs_the_shard`).

**How it showed.** Three bytes went bad in a table of 20 sessions. `recover --discard-damaged` dropped 20,000 carts that had no row in it, and its plan did not say so.

**Cause.** All that lay between the block's bounds was dropped, from every table. A small table has one block, which spans the shard.

**Fix.** A rebuild reads each table by itself among the lost hashes, and asks the bad block's Bloom filter which tags it may hold (`replica/sift.go`). Such a tag is dropped whole if either is true:

- It has a readable row in that table or a later one, which may depend on rows in the block.
- The filter also has the key of one of its older rows.

Any other tag has rows only in older tables, none of which the block changed. At worst the block added rows to it. It is then as it was at an earlier checkpoint, which the plan's "a saved write could be missing" covers.
The plan counts the tags that it drops though they have readable rows, and their bytes.

| Option | Carts lost of 20,000 |
|---|---|
| The block's bounds | All, measured |
| The filter, by tag alone | About 50 to 200, computed from its rate of errors |
| **By tag, and then by key** | None, measured |

**Cost.** The node's thread reads the lost hashes once more, when the plan is made.

**What is left.** If the filter is damaged too, as when a sector takes all of a small table, nothing tells which keys it had. All between its bounds then go, and the plan counts them. The same holds for a bad index, though the blocks before it are sound.
The printed hashes are still the block's bounds, since keys that were only in the block are unknown. So the restore also revives keys in that range that were deleted since the backup.

**Test.** `TestABadBlockSpoilsOnlyTheTagsThatMayLieInIt`, `TestATagThatABadBlockCutsThroughIsSpoilt`, `TestTheFilterOfABadBlockIsUnearthedWithTheOtherRows`, `TestARecoveryLosesOnlyTheKeysOfABadBlock`, and the script.
