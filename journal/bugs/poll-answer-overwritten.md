# A read returned part of another key's value

**Found by** the storm `starved-pools` of the simulation, in 2 seeds of 6. No release had it.

**How it showed.** `GET k2` gave `"erred\r\n\n"`, and another counter a neighbour's count.

**Cause.** The answers to polls are written into one buffer, which was taken for free whenever the time was set. A node that wakes from a stall also corrects its time in the middle of a step, while its answers wait in the outbox.

**Fix.** The buffer is freed once the outbox has been flushed.

**In a full cell** it gave foreign bytes, a nil for a saved counter, and `ERR deferred`. Each is a later answer written over the start of an earlier one: a value, `$-1`, or the text of an evaluation
that has to wait for the disk. What was left behind it shifted the client's later replies, or kept it waiting. Reading back goes the same way, which by reading explains the writes that seemed lost.

**Why it got in.** The change was taken for too small to need seeds or a scenario, and its own test had one fixed time. `busy.yaml` showed it too, with 9 violated keys in one run.

**Test.** `TestACorrectionOfTheTimeOverwritesNoAnswer`, and that storm's seeds 2 and 5. With the costly checks, freed buffers are spoiled. `TestAnswersAreRightInACellThatTicksAndStalls` has real processes: its scenario failed on the faulty build, in the one run made.
