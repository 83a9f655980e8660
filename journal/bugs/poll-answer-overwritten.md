# A read returned part of another key's value

**Found by** the storm `starved-pools` of the simulation, in 2 seeds of 6. No release had it.

**How it showed.** `GET k2` gave `"erred\r\n\n"`, and another counter a neighbour's count.

**Cause.** The answers to polls are written into one buffer, which was taken for free whenever the time was set. A node that wakes from a stall also corrects its time in the middle of a step, while its answers wait in the outbox.

**Fix.** The buffer is freed once the outbox has been flushed.

**Why it got in.** The change was taken for too small to need seeds or a scenario, and its own test had one fixed time. `busy.yaml` showed it too, with 9 violated keys in one run.

**Test.** `TestACorrectionOfTheTimeOverwritesNoAnswer`, and that storm's seeds 2 and 5.
