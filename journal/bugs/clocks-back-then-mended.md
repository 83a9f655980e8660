# Clocks that went back and were mended ended lifetimes early

**Found by** a model-made test of the core, which stepped the clocks of real processes.

**How it showed.** Every clock went back by an hour, and was mended 25 s later. 3 s into a lifetime of 20 s, 20 of 20 keys were gone, and 20 of 20 locks went to a second client.

**Cause.** A lifetime started by the wrong clocks, or by the shard's time, which stood still. The ceiling ran on, so it let the whole way forward through at once. A time that stands still also lets no write's deadline pass.

**Fix.** While the agreed time is over a second below where the ceiling puts it, lifetimes start at the ceiling, and writes' deadlines go by it (`Clock.Unstepped`). The status and the alert report this as they do a jump ahead.
The step may have been a correction, so `spotkv trust-clocks` now lowers the ceiling too. Ceilings carry a count of those commands, or the highest would win again.

**What else was considered.** None of these was built.

| Option | Verdict |
|---|---|
| Lower the ceiling with the clocks | Every node would have to, a cut-off one too. After the mending, the operator's `trust-clocks` would then end the same lifetimes early |
| Expire keys by the time as it ran before | Relative lifetimes are exact. But after a true correction, every `EXPIREAT` is early by the step |
| Do so only for some minutes | Moves the loss to a longer incident |

**What the fix broke.** Two model-made tests of it trusted the clocks at once, as the status advised. That ended the alert and the running time for deadlines, while each shard's own time still stood where the clocks had left it.
Locks of 2 s lasted 51 s, and 11 of 40 writes landed after their `UNKNOWN` (`test/faults/clocks/unknown_after_step_back.py`). The command now refuses until the clocks have made up the step.

**Cost.** After a true correction backward of over a second, new lifetimes last that much longer until an operator acts, which is possible only after as long as the step. Before, that ended by itself after as long as the step. Pings and pongs gain a field, and stored bytes do not change.
A node of an earlier release keeps its high ceiling, which the others ignore once an operator has acted.

**Test.** `TestClocksThatGoBackAndAreMendedExpireNoKeyEarly`, `TestClocksThatWentBackRightlyCountOnceTheyAreTrusted`, `TestADeadlinePassesThoughTheClocksHaveGoneBack`, and `test/faults/clocks/clocks_back_then_mended.py`.
