# Three stories of splits reached their situations by luck

From f6c1b014 on, three planted bugs were not caught. That commit gives listening gateways alarms, and has
a new leader look for alarms, which changes the timing of a story.

- `TestAChildSurvivesACrashBeforeItsFirstCheckpoint` and `TestAChildIsSalvagedBesideAnUnappliedSplit` need the split to be
  the parent's last entry. In the first's trace the parent logged another 20 ms later, which stored the commit.
  Both now use `splitAtRest`: it silences the planner, waits until the log stands still, and fails if the parent applies more.
  Waiting alone was not enough, since the parent's leader then changed just after the split.
- In `TestASlowLastStepGivesWayToWrites` every job was slow, so each leader handed over within about a second.
  Five seconds in which only the last step is slow now come first, and the test fails if it meets no such step.

Every earlier check, limit and seed stays.
