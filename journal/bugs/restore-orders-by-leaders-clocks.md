# A restore to a time can have a later write without an earlier one

**Found by** reading, when the restore was built. **It is open.**

**How it shows.** A client is told that `a` is saved, and then writes `b` in another shard, whose leader's clock is behind. `b` gets the earlier date, so a time between the two restores `b` without `a`.
The two must be closer than the leaders' running times agree. That is as closely as their wall clocks do, and a node corrects itself from 50 ms on. `latest` and `now` cut at a date too. Each key's own order and every transaction are kept.

**Why no reader can mend it.** Take two pasts. In one the clocks are right, and `b` is written before `a`. In the other `b`'s leader is behind, and `a` is acknowledged first. Both give the same feed, byte for byte.
The moment with only `b` is true in the first, and never was in the second. To look for a quiet instant helps only if no write lies within the clocks' error, and at any real load one does.

So the writes themselves would have to order their dates. This is no proof that the bug cannot be fixed: the first way below would fix it, at a price. None was built, nor was a short barrier on replies in each round weighed.

| Way | Why not |
|---|---|
| Hold each reply until every leader's clock has passed its date | The nodes bound their disagreement only to 50 ms each way. That is the whole of the promised p99, on every write |
| Have each gateway carry the latest date that it has seen to the next leader | It orders only the writes through one gateway. Two services that talk to each other use two, and Redis clients carry nothing from one to the other |
| A backup's cut in every round | It is a write to every shard each second, gives only whole seconds, and can itself have the later write alone |

**Test.** `TestOpenBugAMomentHasALaterWriteWithoutAnEarlierOneIfTheLeadersClocksDiffer` shows it on a feed that it constructs. It was not seen on real processes.
