# An unconfirmed train failed the rounds before it

It is model-made. No release had it.

**The problem.** A pipeline in [rounds](../rounds.md) can have several trains, such as `MSET a b`, `INCR b`, `MSET a c`. If a shard did not confirm the last one, every earlier request on that shard got `UNKNOWN` too, though it had been confirmed.
`INCR b` kept its reply, so a write was confirmed behind a failed one on the same key. No data was wrong, since all three had applied.

**How it showed.** A change that sends [more pipelines in rounds](../the-dip.md) made seed 21 of the connection's simulation fail, with "a write has landed behind a failed one". A directed test then showed it without that change.

**The cause.** The wait for confirmation was written when a run had one job, and went over all of a run's results.

**The fix.** It now begins at the train's own first request. `TestAnUnconfirmedTrainLeavesEarlierRoundsTheirReplies` failed before that.
