# After a gap, a lost region cost far more than two seconds

**Found by** reading the manual against the code. `gap_costs_the_whole_region` later showed it on real processes.

**How it showed.** One gap in one shard stopped the follower until a base that began after it was whole. If the first region was lost meanwhile, the second lacked everything since the gap, in all shards.
The likeliest such gap is a region that fails by degrees: one shard goes silent, so no base can be taken, while the others take orders.

**Cause.** To go on in the other shards would have opened a region with halves of transactions, so the follower applied nothing of a segment with a gap. A first answer only made the manual say so.

**Fix.** The follower goes on, through a *sieve* (`ops/feed/sieve.go`). That holds a request back if it changes a key in the gap's hashes, lacks a part, or changes a key that a held request has changed.
So each key has a prefix of its changes, each transaction is whole or absent, and a token goes with its request.

- The sieve's state is not stored. A follower that resumes reads the segments from the gap on again, and sends only those after its checkpoint.
- The plan's own bookmark stays before the gap. So the next base is awaited and loaded as before, and the lag still says up to when nothing is missing.
- The verdict of a forced end says how far the sieve has got. `lost` has just the held requests of those segments, and the cut-over writes that part itself, since the first region may never return.

| Other way | Why not |
|---|---|
| Apply whole values in the gap's hashes too | A later `INCR` has the effect of a lost transaction, or of one whose token is lost. It would show half of the one, and let the other apply twice |
| Apply the parts of a transaction that lie outside the gap | It loses least, but the promise of whole transactions would go |
| Hold back by tag, which is simpler | One torn write of a counter then held back every order with its tag |
| A base of only the gap's hashes | It would shorten the wait, but cannot be taken while that shard is silent or lost, which is when a region dies |

**Cost.** One more save of the plan for each segment behind a gap, and about 20 bytes of the follower's memory for each held key.

**What is left.** The gap's own shards lose all since the gap. The feed does not tell a transaction from requests that were only committed together, so hot keys in pipelines can spread the loss to most requests.
A request that has only read a held key is not held, so the region can have an effect without its cause. It could not while it stopped before the gap. One follower also carries [fewer changes](../second-region.md) than the largest fleet makes.

**Test.** `TestASieveHoldsBackOnlyWhatAGapHasTouched`, `TestAGapInOneShardDoesNotStopTheFollower`, `TestALostRegionCostsOnlyWhatAGapHasTouched`, `TestABaseMakesUpForAGapThatTheFollowerHasGoneBeyond`.
While the feed lacks a base, a failed one is tried again within four minutes: `TestABaseThatIsAwaitedIsTriedAgainWithinMinutes`.
