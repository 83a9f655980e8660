# A script's `TIME` could repeat after a change of leader

**Found by** a model's reading of the journal. It did not show on real processes, where no clock can be set back, and did in a story.

**How it showed.** One leader's clock was 5 s ahead, so the shard's time stood still under the next two. Both gave the same `TIME`, and a rate limiter that names members by it would have counted one request for two.

**Cause.** A new leader starts its counter at the millisecond after the log's time. Its predecessor had done so too, or had run past that millisecond in over 1,000 readings.

**Fix.** From format 4, a leader whose counter is past that point logs it with its next write, apart from the time that expires keys. Later leaders go on from there.

**What else was tried.** Nothing.

**Cost.** Nine more bytes for a write, while the counter is ahead.

**Test.** The story `time_rises_across_three_leaders` in `internal/core/replica`.
