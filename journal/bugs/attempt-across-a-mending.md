# A write that is on its way while a jump is mended can land after its `UNKNOWN`

**Closed by** [running time](../running-time.md). No wall clock is left in a deadline. `test/faults/clocks/unknown_across_a_mending.py` passes. The rest is as it stood before.

**Found by** a model's reading of [its own fix](attempt-outlasts-its-hold.md), and shown on real processes with stepped clocks.

**How it showed.** All clocks were 3 s ahead, and were mended just after a write was sent. The write reached its leader 3 s late, and was taken 0.5 s after its `UNKNOWN`, in 6 of 6 tries.
The delay must exceed the hold, and be at least the jump. With less, the attempt is refused as `Early`.

**Cause.** An attempt that was dated before the mending, and is late by about the jump, has the same dates as a prompt one from after it.
By reading, the same holds if most clocks step back by under a second, or a hypervisor pauses most voters and their leader reads the write before any fresh clock.

**What was tried.** A leader's time for writes ran on for 12 s after a fall. That passed the check. But gateways then learn that time, and it has to fall in the end:
a write that was sent 11.6 s after the mending landed late in 3 of 3 tries, and in none without the change. Keeping the time from gateways would refuse all their writes meanwhile.

**What is left to try.** Dates by each leader's own monotonic clock. A gateway would need a fresh reading before its first write to any leader, and after each change of leader.

**Test.** `test/faults/clocks/unknown_across_a_mending.py`, which is expected to fail.
