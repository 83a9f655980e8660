# One push that timed out stopped a queue's reads and pops for a minute

**Found by** a model tester of [the fix that lets Sidekiq's adds outlive their client](sidekiq-loses-retries.md). It was never released.

**How it showed.** On a parked shard, `LLEN`, `SCAN` and `DBSIZE` got no reply for 57 s, even on `impatient` connections. On a full fleet, the worker that would have made room took no job.

**Cause.** The orphan's fence stood for as long as its shard refused it, and only a lone write had a deadline behind a fence.

**Fix.** An orphan ends when a full shard refuses it, as a push does on a Valkey that is out of memory. On a parked shard, a tag's orphans end once a read waits for them. A command that may not wait fails at the end of its hold behind an orphan.

To let reads pass an orphan was weighed. A write would then appear after a later read through its own gateway, which the guarantees rule out.

**Cost.** A job whose push has timed out is lost if its queue is read while the shard is parked. Its client has had an error.

**Test.** `TestAnOrphanKeepsNoCommandFromAShardThatWouldServeIt`, `TestAnOrphanOutlastsAParkedShardThatNobodyReads`, `TestAnImpatientCommandDoesNotOutwaitAnOrphan`; `timed_out_push_blocks_a_parked_shards_reads` and `timed_out_push_stops_a_full_queue`.
