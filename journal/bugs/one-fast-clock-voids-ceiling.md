# One clock that was fast at a start let a later jump delete live keys

**Found by** two model-made tests, of the core and of the operator's tools. Both stepped the clocks of real processes.

**How it showed.** A cell started while one clock of five was two hours ahead, and that clock was mended. When most clocks later jumped by an hour, 40 of 40 keys with 30 minutes to live were gone in 5 s, and no alert fired.

**Cause.** A regression of [the fix for late frames at a start](clocks-jump-together.md). The ceiling could follow the agreed time up to what the node's own clock had said at that start. With a fast clock that allowance was never used up,
and every node takes the highest ceiling. `spotkv trust-clocks` armed it in the same way.

**Fix.** The allowance falls when the node's own clock does. It ends if it is more than late frames explain (10 s), if the agreed time passes it, and after ten minutes (`cluster/ceiling.go`).

**What else was considered.** Lowering it with the clock alone leaves the hole open for a clock that stays wrong.

**Cost.** A cell whose frames are over 10 s late at its start, or late for all of its first ten minutes, looks like one whose clocks have jumped. In those ten minutes, a clock that is up to 10 s fast can still vouch for a jump of as much.

**Test.** `TestOneClockThatWasFastAtAStartVouchesForNoJump`, and `test/faults/clocks/once_fast_clock_voids_ceiling.py`.
