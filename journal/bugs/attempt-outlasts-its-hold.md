# A leader took a write after its `UNKNOWN`, when its time and the gateway's differed

**Found by** a model's reading of [an earlier fix](deadline-dated-ahead.md), and then shown on real processes with stepped clocks. The third case came from a control run that failed.

**How it showed.** Three voters, the leader among them, were paused until 0.3 s after a write's `UNKNOWN`.

| Beforehand | Result |
|---|---|
| The gateway's clock and the leader's were 1 s or 3 s ahead | 20 of 20 writes were taken late. At 3 s, 20 of 40 others overwrote a confirmed write |
| The cell started on fast clocks, all machines were replaced, and all restarted | 6 of 6 were taken late |
| All clocks were right, and half of the cell restarted without the rest | 6 of 6 were taken late |

A model-made test of the core also put a gateway 2 s ahead and its leader 6 s. All 339 writes were refused.

**Cause.** One date served two ends. A deadline must not be too early, since a write that may have applied gets no other, so gateways took the latest time that they knew of. But it also had to pass before the `UNKNOWN`.
`Early` mends a wrong date only if the attempt is prompt: one that arrives late no longer looks early. And leaders judged by the log's time, which can stand still, or by a lower bound, which trails after a restart.

**Fix.** The deadline still errs late. Each attempt also lapses with its hold, by a time that errs early: the gateway's agreed time, or what the leader said in the last 5 s. If that is too early, only that attempt is refused.
A leader judges lapses by a time that runs, and without a majority of its cell, by the clocks that it hears. An attempt that is late by its own clock alone is `Early`, which tells the gateway the time.

A leader's notes of when writes were sent also stayed ahead after a mended jump, so it sent every slow write back once. They now fall with the time.

**What else was considered.**

| Option | Verdict |
|---|---|
| Judge every attempt by the leader's own clock too | One fast leader would teach gateways a wrong time, by which they would then date writes to its successor |
| Date deadlines by the agreed time alone | After a step back or a suspend, a write whose first attempt is lost would end as `UNKNOWN` |

**Cost.** While a cell's time is over a hold ahead of a gateway's, as after a step back, its writes to each shard take one more round trip once in 5 s. No format changes. Gateways of `3913ea9` or earlier still date by one time.

**Test.** `TestNoAttemptOutlastsItsHoldByTheAgreedTime`, `TestAnAttemptLapsesThoughTheLogsTimeStandsStill`, `TestNoLeaderTakesAWriteAfterItsHoldThoughItsTimeTrails`, `TestAMendedJumpDoesNotKeepSendingWritesBack`,
and in `test/faults`, `unknown_lands_two_fast_clocks.py`, `unknown_while_time_stands.py` and `two_unequal_fast_clocks.py`.
