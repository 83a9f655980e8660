# A shard parked on two voters without a tie-breaker

**Found by** a sweep of the simulation: seed 17995123201866 at `863b6589`.

**How it showed.** Three voters had a notice. One of the other two was cut off as the shard parked, and it had no leader from then on.

**Cause.** The deadlines were 4 ms apart, so two voters were demoted first. The third was three entries behind just then, and only a voter that had caught up could be the tie-breaker.

**Fix.** If none has, one that lags will do. The two that stay are a majority without it.

**Cost.** None is known.

**Test.** A row of `TestNextConfig`, which failed before. The seed passes with the change.
