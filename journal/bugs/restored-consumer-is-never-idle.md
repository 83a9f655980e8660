# A stream's consumer was never idle after a restore to a time

**Found by** a model tester, on real processes.

**How it showed.** After an undo, `XINFO CONSUMERS` gave a dead worker an idle time of zero for good. So a reaper that goes by that never handed its jobs on.

**Cause.** No command sets when a consumer was last seen, so the feed has no record of it. The replay ran its edits at a date in the 26th century, and they stamped the consumer with that.

**Fix.** A consumer that has taken jobs since the base counts as seen at the moment. A first try ran the whole replay at that date, which cut the times of deliveries short after the clocks had been set back.

**Test.** `TestARestoredConsumerWasLastSeenByTheMoment`, `restored_consumer_is_never_idle`.
