# A write that Sidekiq had given up replaced a later one

**Found by** a model tester of [the fix that lets Sidekiq's adds outlive their client](sidekiq-loses-retries.md). It was never released.

**How it showed.** `ZADD schedule 100 order7` timed out in a stall. Through another gateway the score became 200, and `order8` was removed. The first gateway then put 100 back, and `order8` too. A push that was resent through another gateway queued its job twice.

**Cause.** Such a write, an *orphan*, stood behind a fence, but only its own gateway knew of that.

**Fix.** [An orphan yields to later writes of its job](../orphans-yield.md). Each write to one of those keys leaves a trace on its shard, and the shard drops an orphan whose job has a trace from after its arrival.

**Cost.** A hidden row of about 70 bytes for a minute, for each push and for each member that a command names. After a stall, a queue with an orphaned push waits one second more at that gateway. Below format 9 there are no orphans, as in 0.10.

**What is left.** A read through another gateway can miss an orphan that then appears. A resend that lands after the orphan queues the job twice, as on Valkey. That takes a resend which comes after the stall, or which waits behind an orphan of its own gateway.

**Test.** `TestAnOrphanYieldsToLaterWritesOfItsJobThroughAnotherGateway`, `TestAPushThatIsResentThroughAnotherGatewayInAStallIsQueuedOnce`, `TestNoWriteOutlivesItsClientWhileWritesLeaveNoTraces`; `orphan_replaces_a_later_score` and `resend_through_another_gateway_queues_twice`, which both failed before.

## What that broke

A second model tester found orphans that yielded needlessly, so that their jobs were lost.

- An operator killed one old retry, by `ZREMRANGEBYSCORE`, and 20 of 20 other jobs went. That command, `LREM`, and a `ZADD` of over 64 jobs each left a trace for every job. Now a range or a pop names the members that it removes, `LREM` names its element, and the bound is 4,096.
- Orphans yielded to each other, and to an equal push from just before. A trace now names the gateway of its write's token, and an orphan passes its own gateway's, whose fences keep that order.

An orphan still yields to an equal write from up to 2.5 s before it came, if that had no token or went through another gateway. So `given_up_writes_drop_each_other` fails in one of its four cases, and is expected to. Reading the shard's time first would narrow that to a round trip, and was not built.
It also yields to an `LTRIM`, `EXPIRE` or `SPOP` through another gateway.
The tests are `TestOrphansDoNotYieldToTheirOwnGatewaysWrites`, more cases of the first one above, `killing_one_retry_drops_the_others` and `given_up_writes_drop_each_other`.
