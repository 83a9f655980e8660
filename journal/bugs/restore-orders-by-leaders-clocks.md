# A restore to a time can have a later write without an earlier one

**Found by** reading, when the restore was built. **It is fixed for writes through one gateway, and open for two.**

**How it showed.** A client is told that `a` is saved, and then writes `b` in another shard, whose leader's clock is behind. `b` got the earlier date, so a time between the two restored `b` without `a`. `latest` and `now` cut at a date too.
On real processes, with two cells whose dates were 10 ms apart, over 100 of 600 writes were dated before the last.

**Why no reader can mend it.** Take two pasts. In one the clocks are right, and `b` is written before `a`. In the other `b`'s leader is behind, and `a` is acknowledged first. Both give the same feed, byte for byte.
So the writes themselves must order their dates.

**Fix.** While the feed is on, the reply to a write has its leader's date. The gateway sends the latest with its next writes, for 100 ms, and a leader dates no change before that.
Nothing waits. A date that is over 100 ms ahead of the leader's own is ignored, or one cell with wrong clocks would date every write.

**Cost.** About six bytes in each write and its reply while the feed is on. A write may be dated up to 100 ms late, so `now` waits for that much more of the feed.

**What is left.** Two services that talk to each other use two gateways, and Redis clients carry nothing from one to the other. Cells whose clocks are over 100 ms apart are not ordered either. None of these ways was built:

| Way | Why not |
|---|---|
| Hold each reply until every leader's clock has passed its date | It would fix it within a cell. But nodes bound their disagreement only to 50 ms each way, so every write would take over the promised p99 of 50 ms |
| Do so only for writes just after each whole second, and restore only whole seconds | A tenth of the writes would wait for up to 100 ms, which breaks the same promise |
| A barrier in each round, which holds replies until all shards have marked their place | It needs no clock. But every write then waits for the slowest of all shards, once a second, and a silent shard voids it |
| Have each leader date by the fastest clock that it has heard of | It narrows the window to about 2 ms and a message's way, and does not close it |

**Test.** `TestAWriteIsNotDatedBeforeOneThatItsGatewayHasConfirmed` and `moment_has_a_later_write_alone`. `two_gateways_date_a_later_write_first` is an expected failure, and so is `TestOpenBugAMomentHasALaterWriteWithoutAnEarlierOneIfTheLeadersClocksDiffer`.
