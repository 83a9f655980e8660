# A new planner let `trust-clocks` through just after a step back

**Found by** two model-made tests, of the core and of the operator's tools. Both stepped the clocks of real processes.

**How it showed.** All clocks went back by five minutes, and the planner restarted or a new machine took its place. `trust-clocks` then succeeded and ended the alert. Locks of 2 s were still held after 20 s.

**Cause.** [The refusal](clocks-back-then-mended.md) goes by the latest time at which keys have expired. Each node knew only its own, and peers told a newcomer their present time, which had gone back.

**Fix.** That time travels with the ceiling, in pings and pongs.

**What else was tried.** Nothing.

**Cost.** One more field in those that carry a ceiling. A newcomer whose peers are all of `3913ea9` or earlier does not learn it.

**Test.** `TestAPlannerThatStartsAfterAStepBackDoesNotTrustItYet`, and `test/faults/clocks/new_planner_after_step_back.py`.
