# Sidekiq 8 lost a job when its resend got `UNKNOWN`

**Found by** a model, which read Sidekiq 8's timeouts while making its keys patient.

**How it showed.** The scheduler takes a job and pushes it. The push waited through a stall of 5.3 s, so Sidekiq closed at 3 s and sent it again. That got `UNKNOWN` at once, the first never applied, and 3 of 3,000 jobs were gone in three stalls.
With stalls of 3.4 and 4 s none was lost: the first write's last attempt was still valid when the shard came back.

**Cause.** The guard for resends answered `UNKNOWN` whenever the first write may have applied, and never found out.

**Fix.** The gateway remembers the first write's hidden token. The resend first sends a script that does nothing under that token, and waits for that as a patient command. If the first write has its record, the digests differ, the shard says so, and the resend gets `UNKNOWN`.
Otherwise the question has spent the token, so the first write can never apply, and the resend runs with a token of its own. [An earlier page](../patience-is-a-setting.md#a-resend-of-a-waiting-write) had thought that shards would need a second kind of repeat for this.

That held in one run, and lost 3 jobs in the next, with the keys on other nodes. Sidekiq's push is a pipeline of `SADD` and `LPUSH`. Where the first had been answered, the guard for whole pipelines refused both.
So a pipeline of up to 64 answered writes, all patient, is now judged write by write. An answered one counts only against a pipeline with the same first bytes.

A resend is not read beyond its first question. So the writes behind that were forgotten 12 s after the first close, and counted twice in a stall of 16 s.
To remember such a pipeline whole made its next resend fail, and lost a job in the test. So a client that leaves during a question renews the writes that were left with that one (`TestAPipelineThatIsSentManyTimesAppliesOnce`, `late_resend_of_a_pipeline_counts_twice`, `second_resend_is_refused_though_nothing_applied`).

**What is left.** If every resend times out too, the write does not apply. [Sidekiq's own adds do](sidekiq-loses-retries.md).

**Cost.** One more write for each resend.

**Test.** `TestAResendRunsExactlyIfTheWriteThatWasLeftHasNotApplied`, `sidekiqs_resend_drops_a_job` and `sidekiqs_half_answered_push_drops_a_job`.
