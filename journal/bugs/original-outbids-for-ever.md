# An original and its admitted copy both stay for ever

**Found by** `TestACopyOfAWholeCellGivesWayOnContact` with `-timing 1` at `e31ddf73`, and in about one deal of sixteen.

**How it shows.** The two processes outbid each other every second. Every shard is served, through the copy. Stopping the original ends it.

**Cause.** The copy was admitted while the original was off, and its shards have moved on. Their leaders write only to the copy, so the original stays in its first configuration.
It finds no majority of that configuration which can do without it, and so takes itself to be needed. The copy stays too, if a shard needs it or the original has learnt in one shard that it is now the copy.

**Fix.** A doubtful replica is not needed if its twin is admitted in a later configuration of the same era. The shard's log has then admitted the twin in its place.

**After a revival.** I expected that to mend the deal that showed it, and it did not. There the whole cell had been off, so the shards had listed a revival, and were in another era than the original.
It could not tell them from former selves that clones have elected, beside which it may hold the only copy of a write.

But its twin can say which it is. Copies never elect, so a twin with another seal was admitted by the shard itself, or on an operator's word. Twins now name their seals, and the original gives way to a copy in a later era of its own history.
Beside a clone that nothing tells apart it still stays, and so it does if the two histories have parted.

**Test.** `TestAnOriginalGivesWayToACopyWhoseShardHasMovedOn` and `TestAnOriginalGivesWayToACopyWhoseCellHasLostPower`. Each failed before its fix.
