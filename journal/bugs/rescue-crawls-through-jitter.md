# A rescue crawled on a path whose delay came and went

**Found by** a model, in the scheduler's test bench, while tracing [moves that missed their notice](moves-miss-notice.md).

**How it showed.** With 25 to 150 ms of delay for most of the time, a late rescue got under 0.5 MiB a second of a free 10 in 10 of 36 cases, and 0.01 at worst. No loss by it was shown on real processes.

**Cause.** A path's rate falls while it is delayed. The rule for a delay that is not the node's own raises the path's base, and the next quick chunk undid that.

**Fix.** A late rescue also bears any delay that has lately come all at once on an empty path (`scheduler/jitter.go`). The worst case is now 0.6, and most are over 2.

**What else was tried.** Holding the raised base for 2 s. Several cases stayed under 0.2, since the rate never quite reached the floor at which that rule acts.

**Cost.** For 2 s after such a delay, a late rescue may itself keep a queue that long, up to 200 ms. Repairs that no majority depends on still yield, and can crawl.

**Test.** `TestALateRescueDoesNotCrawlThroughJitter`, and `TestALateRescueTakesItsOwnQueueForNoJitter`.
