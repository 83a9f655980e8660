# Removing a range of large jobs from Sidekiq's sets was refused

**Found by** a model tester, who read the newest fix of [late jobs](../orphans-yield.md). It was never released.

**How it showed.** `ZREMRANGEBYSCORE` on 4,000 jobs of 14 KB in `retry` passed the limit on work, with no fault. The same set under another name was trimmed (`trimming_sidekiqs_set_is_refused`).

**Cause.** Such a removal leaves a trace of each job, and so read them all. Only their number was bounded.

**Fix.** It reads about 1 MiB at most, and otherwise leaves the one trace that stands for every job.

**Cost.** A write that Sidekiq had timed out on before so large a removal is dropped.

**Test.** Only the script, which is in CI's list.
