# One wrong clock kept shards from parking

**Found by** a model-made test of the core under faults, which stepped one real process's clock.

**How it showed.** Three of five machines got 30 s of notice from a mock of AWS. One had a clock that was 6 s behind, or 10 s ahead. No shard parked, and all needed `recover --accept-data-loss`.

**Cause.** AWS and Azure name a time, and the driver turned that into a span by the machine's own clock. A slow machine seemed to outlast the other two, so three voters seemed to stay.
A fast one outlived its notice, and withdrew it before the real deadline. The simulation hands its nodes the true span, so its wrong clocks never met this.

**Fix.** The node is also given the time that was named (`Notice.At`). It is due by the machine's clock or by the agreed time, whichever is ahead, and is outlived only by both (`node/health.go`).

**What else was tried.** Nothing was run. The agreed time alone [may trail](late-notice-deadline.md). The `Date` of the service's answer would need no clock, but nothing here can check that the real services send one.

**Cost.** A fast machine hands over early, as before. On a slow one a false alarm lasts longer by the clock's error, unless the cloud withdraws it. A hint of maintenance still goes by the machine's clock.

**Test.** `TestADatedNoticeIsHeededOnAWrongClock` and `test/faults/clocks/slow_clock_not_parked.py`.
