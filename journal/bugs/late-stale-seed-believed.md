# The status believed a stale seed that answered late

**Found by** a chance failure of `TestAStaleSeedIsNotBelievedBesideALiveOne` on a busy machine.

**How it showed.** A healthy shard was called unavailable.

**Cause.** The status waits only briefly for the other seeds once a credible one has answered. A later answer was taken as news of another planner.

**Fix.** It is judged as an early one is.

**Cost.** None.

**Test.** `TestAStaleSeedThatAnswersLateIsNotBelieved`.
