# Waiters on several tags swapped their jobs in a stall

**Found by** a model-made reading of [the fix for slow bursts](waiters-across-tags-go-one-by-one.md).

**How it showed.** Six clients waited in `BLMOVE`, and one push added six jobs. The second waiter's destination stalled for a second. It got the last job, and four others got one too early.

**Cause.** The pops of a burst are submitted together, and the yard keeps them in order. But a slow transaction leaves the yard, so that other work on its keys can go on.

**Fix.** The pops have numbers (`txn/turns.go`). Once one has left the yard without a result, those with higher numbers end without running. Their clients go back to their line with their old places, and are called again when that pop has ended.

| Option | Verdict |
|---|---|
| Call waiters one by one | 350 jobs a second for each gateway |
| A waiter's pop stays in the yard | A stall of one shard then holds up every transaction on its other keys |
| The later pops wait in the gateway until it has ended | They use up their own holds, so an impatient worker gets an error for another's shard |
| **They go back to their line** | Their timeouts and closes work as in any wait |

**Cost.** A waiter whose other shard is down holds up those behind it for its hold, where it was 0.3 s. The first waiter of a burst always did.

**What is left.** After its hold it loses its turn. A list hands out only its first element, so the others must then either take that job or all stop for one worker's shard.
A waiter on several tags also has no place until its first look at them is answered, so a later client can pass it if one of their shards stalls just then. To hold the line for it would stop a healthy queue for each worker that comes with a key on a dead shard.
`TestOpenBugAWaiterAcrossTagsIsPassedDuringItsFirstLook` shows that.

**Tests.** `TestWaitersOfABurstKeepTheirOrderThroughAStall`, which failed without the fix, and `TestAWaiterWhoseShardIsDownHoldsUpItsBurstOnlyForAHold`.
