# A stall of 4 s jammed a Sidekiq queue for good, and lost its jobs

**Found by** a model tester of [the fix that lets Sidekiq's adds outlive their client](sidekiq-loses-retries.md). It was never released.

**How it showed.** With 200 producers, no push was served in the 150 s after one stall. Sidekiq with 300 threads lost over 900 of 3,000 failed jobs. Twenty pipelines of 1,000 pushes that timed out hung the whole gateway.

**Cause.** Each orphan had its own fence and timer, and looked every 100 ms whether the one before it had ended. So a tag's orphans went at ten a second, each look took the one lock for as long as there were orphans, and the writes that timed out behind them became orphans too.

**Fix.** A tag's orphans stand in one line, which sends up to 256 in a call, and the next call at once (`conn/orphans.go`). A client's orphans on a tag share one fence.

**Test.** `TestACrowdOfOrphansLandsRightAfterItsStall`; `short_stall_jams_sidekiqs_queue`, `short_stall_loses_sidekiqs_retries` and `timed_out_bulk_pushes_stall_the_gateway`.
