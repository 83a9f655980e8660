# A write behind a waiting `UNSUBSCRIBE` overwrote a confirmed one, 20 s later

**Found by** a model tester, on real processes.

**How it showed.** A connection sent `UNSUBSCRIBE` and `SET`, and its gateway was cut off for 20 s. The client closed, and confirmed a new value through another. 17 to 19 of 20 keys then went back.

**Cause.** A change of subscriptions waits for as long as its shard does, and the command behind it then got a fresh hold. A write behind a blocked pop could land as late.

**Fix.** The wait for a change is part of a write's hold, and past that the writes that have come are refused. A pop may rightly block for longer, so commands behind one [end with their client's silence](waiting-write-lands-long-after.md).

**Cost.** Such a write gets `NOTAPPLIED` after an outage, where it was served. A connection with commands behind a blocked pop does not outlast a cut of 3 s.

**Test.** `TestAWriteBehindAChangeOfSubscriptionsHasOneHold`, `TestAWriteBehindABlockedPopEndsWithItsClient`; `test/faults/late_writes/write_behind_unsubscribe_lands_late.py`.
