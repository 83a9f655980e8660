# A late shipper turned an ended feed on again

**Found by** `regions_back_and_forth`, in one run, once the way back had begun to check for unshipped changes.

**How it showed.** Both shippers had exited with 0 after a forced end. The way back was then refused, since a shard still kept changes for the old feed.

**Cause.** By reading: one shipper released the shards, and the other took a shard whose feed was off for a new one, and turned it on. It then met the end and released the shards too, but did not wait for that call.
The test below shows that this can happen. The failed run itself was not traced.

**Fix.** A shipper waits for such calls before it goes on to the release.

**Cost.** None. A shipper that is killed just then still leaves the shard on. The way back says so, and `backup --cut-over` releases it.

**Test.** `TestALateShipperLeavesNoFeedOnAfterTheEnd`.
