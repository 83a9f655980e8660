# A write that was read just before its gateway's pause landed after it

**Found by** `paused_gateway_lands_old_writes.py`, in 2 of 21 runs on a busy machine. It overwrote 2 and 6 of 20 confirmed writes, as soon as the gateway woke.

**First guess.** That [the change to patient keys](../patience-is-a-setting.md) had broken it, since release 0.9 passed 22 of 22 runs. But the code at fault is 0.9's, and the two counts are too small to differ.
That several keys fell together pointed at a round of the crew, which reads many sockets before it handles any.

**Cause.** Input counted as stale if its *read* returned long after it was asked for. A pause between the read and the turn went unseen, so the write got a fresh hold.
A pause within the turn was missed too: the turn read the clock again before it sent its calls, and asked no questions. Both concern ordinary writes as well as patient ones.

**Fix.** Staleness counts up to the turn. And a turn that finds its own time a hold old treats that as a pause (`readClock`): ordinary writes are refused, and patient ones wait for a lost close.

**What was left.** A pause between that last look at the clock and the dispatcher's own, which is a few microseconds for each call. The two count a hold from different moments. [One absolute deadline](../one-executor.md#one-deadline) has ended that.

**Test.** `TestAWriteThatWasReadJustBeforeAPauseDoesNotLandAfterIt` failed before, and has a plant for each cause. The script then held in 50 of 50 shortened runs.
