# Clocks that jump ahead together delete live keys (open)

**Found by** a model-made reading of the project's own records, and then shown in the simulation.

**How it showed.** Every node's clock is two hours ahead for 30 s. A key with an hour to live is gone for good.

**Cause.** The agreed time follows a majority of a cell's clocks at once, by any distance (`followMajority` in `cluster/clock.go`). The sweep then deletes by that time.

**Fix.** None yet, and none has been built. The plan is to let the time of expiry outrun the monotonic clock only slowly. From inside, a bad time source looks just like the correction of clocks that were behind,
or like a suspend of the whole cell, so three things must change with it:

- Deadlines of requests and notices use the same time today. They must go on following the clocks, or a write that was given up could land much later.
- A lifetime starts by the gateway's time, so locks would last too long by the size of the jump.
- A node that starts or joins must take its peers' lagging time, and not their wall clocks.

**Test.** `TestOpenBugClocksThatJumpTogetherDeleteLiveKeys`, which is expected to fail.
