# Clocks that jumped ahead together deleted live keys

**Found by** a model-made reading of the project's own records, and then shown in the simulation.

**How it showed.** Every node's clock was two hours ahead for 30 s. A key with an hour to live was gone for good.

**Cause.** The agreed time follows a majority of a cell's clocks at once, by any distance, and the sweep deleted by that time.

**Fix.** Expiry has a time of its own, which is the agreed time up to a ceiling that runs by the hardware's count (`cluster/ceiling.go`). Deadlines of requests and notices still follow the clocks,
or a write that was given up could land much later. A node that starts takes its peers' ceiling, so the guard outlasts a turnover. From inside, a bad time source looks just like a correction,
so `spotkv trust-clocks` says which it was. Linux counts a suspend in `CLOCK_BOOTTIME`, so that needs no operator.

**What else was considered.** None of these was built.

| Option | Verdict |
|---|---|
| Start lifetimes by the held time too, so that locks still lapse on time | Each way in which the lag can shrink then ends those lifetimes early: a witness that returns, a key that moves to another cell, a restore. Starting them by the clocks can only make them late |
| Catch up fast, such as by a twelfth | A day of bad time still takes two hours from every key, and a true correction of two hours still takes a day |
| Believe a jump that has lasted an hour | Needs no command, but only moves the loss to an incident that lasts longer |
| Let a majority of ceilings decide | A majority that was paused would overrule the one machine that stayed awake. A raw clock gains no time, so the highest is the best |
| Add the suspends to the raw count for all purposes | The count is sampled, so a reading taken just after waking would later look as far ahead as the suspend was long |

**What failed.** The first form set the ceiling once, from the agreed time. A model-made test of the fix started a whole cell while frames were 2.5 s late, and locks then lasted 1.5 s too long
for most of an hour (`test/faults/clocks/late_start_holds_expiry.py`). The agreed time may now rise freely to what the node's own clock said at that start (`TestFramesThatWereLateAtAStartAreNoJump`).

**Cost.** After a true correction of over a second, or a hypervisor's pause of every machine, keys expire late and `TIME` is behind until the operator acts. Locks that are taken while clocks are wrongly ahead
last that much longer, as they did before. A node that is held back sends up to ten pings a second. Pings and pongs gain a field, and stored bytes do not change. A leader of an older release still expires by the clocks.

**What is left.** [A cell that starts on fast clocks](cell-starts-on-fast-clocks.md).

**Test.** `TestClocksThatJumpTogetherExpireNoKeyEarly`, the other tests of `detsim/jumps_test.go`, and `TestExpiryFollowsOnlySmallJumpsOfMostClocks`.
The story that suspends every node now has their kernels count that time. A pause that they do not count is in `TestClocksThatJumpedRightlyCountOnceTheyAreTrusted`.
