# Sidekiq 8 lost the jobs that failed during a stall of 10 s

**Found by** a model tester of [the fix that made Sidekiq's keys patient](pops-lose-jobs-in-a-stall.md).

**How it showed.** Five jobs raised an error during the stall. Sidekiq's `ZADD retry` timed out after 3 s, and so did its one resend. All five were gone. A paused Valkey kept all five.

**Cause.** The gateway gives up the writes of a client that has closed. Valkey runs them when it wakes, and Sidekiq relies on that.

**Fix.** The writes that only add to Sidekiq's queues go on for up to a minute after their client has timed out (`conn/orphans.go`). They keep their tokens, so they apply once whatever the resend does. They stand behind a fence, so they come before later commands through that gateway.

| Option | Verdict |
|---|---|
| Every patient write goes on | A late `SET` would overwrite what its client has since written through another gateway, which was a bug before |
| Every push and add on a patient key | The other libraries wait, or try often enough. A late `SADD` can undo an `SREM` |
| **The four adds that Sidekiq uses to queue a job** | Chosen. Each member is a job of its own, so a late one overwrites nothing |

**What that broke.** The minute first counted from when the gateway saw the close. After a pause of 75 s, an old `ZADD schedule` replaced a confirmed score. It now counts from the write's arrival (`TestAPauseOfTheGatewayDoesNotLengthenAnOrphansLife`, `orphan_lands_long_after_its_minute`).
And one fence stood for all of a connection's orphans, so a queue whose shard was down held up `queues`, and with it every push. Each now goes by itself, and a transaction leaves none (`TestAnOrphanWhoseShardIsDownHoldsUpNoOtherTag`, `orphans_hold_up_healthy_shards`).

**What is left.** A job that has used up its retries is put in `dead` by a transaction that also trims that set, and is given up as before.

**Cost.** Such a write can apply up to a minute after its client has gone. Commands on its key through that gateway wait for it. Its resend gets `UNKNOWN` though the job is queued.
A resend through another gateway queues the job twice, where the first push used to be dropped (`resend_through_another_gateway_queues_twice`, expected to fail). That was kept: Sidekiq promises to run a job at least once, and a lost job is worse.
With the gateway itself paused for 14 s, a tester lost 5 of 5 jobs, and 4 on Valkey.

**Test.** `TestAJobThatIsPutBackInAStallIsKeptOnceThoughItsClientHasLeft`, `TestOrphansLandBeforeLaterCommands`, `TestNoOtherWriteOutlivesItsClient`, `sidekiq_loses_retries_in_a_stall` and `sidekiq_loses_retries_at_a_paused_gateway`.

**Later.** Such a write now [yields to later writes of its job](orphan-replaces-a-later-write.md), through any gateway.
