# One machine's clock deleted live keys

**Found by** a model-made test of the claim that no minority of clocks expires a key early.

**How it showed.** One node of six gained two hours on its raw counter, and 30 of 120 live keys were deleted. A leap of its boot clock stopped locks from lapsing. Three seconds of a wall clock in 2160 deleted keys too.

**Cause.** The ceiling of expiry took the highest raw count in the cell. Beyond 2157 `time.Now` has no monotonic reading, so the difference of two times followed the wall clock.

**Fix.** [Running time](../running-time.md): a gap between two steps counts only once other machines bear it out. Drivers read the monotonic clock with `time.Since`, and a node does not start beyond 2157.

**Cost.** After a stall of a second, a leader holds writes for one round trip.

**Test.** `test/faults/clocks/one_counter_jumps.py`, `TestNoClockOfOneMachineMovesTheTime`, and the simulation's fault `leapCounter`.
