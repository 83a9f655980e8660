# A stall of 4 s put each of Sidekiq's failed jobs in `retry` twice

**Found by** a model tester of [the orphans](orphan-replaces-a-later-write.md), with Sidekiq 8 at its defaults. It was never released.

**How it showed.** 20 of 20 jobs were there twice. On Valkey none was.

**Cause.** The orphan applied, so its resend got `UNKNOWN`. Sidekiq's outer handler then added the job again, with that error in it, which makes another member.

**Fix.** The resend of a `ZADD` without `INCR`, or of an `SADD`, to one of Sidekiq's keys runs. It leaves the same jobs there.

**Test.** `TestTheResendOfAnOrphanThatSetsAScoreRuns` and `stall_doubles_sidekiqs_retries`.
