# A brief jump of the clocks withdrew a notice for good

**Found by** a model-made test of the core, at `3913ea9`. It came with [the fix for notices on a wrong clock](dated-notice-on-a-wrong-clock.md).

**How it showed.** All clocks jumped a minute ahead for 8 s during a notice to three of five machines. No shard was parked at the deadline, and none of 40 saved keys could be read.

**Cause.** The jump pulled the node's deadline in, and overwrote the monotonic count that had it right. Both clocks then outlived it, and the node forgot the cloud's time. The watcher tells only of changes.

**Fix.** The count is kept apart, and must have run out too. The same mistake was in two more places. A notice that came while the clocks were ahead has a short count, so the node keeps the cloud's time and is doomed again if a clock goes back before it.
And the watcher's reminders of a notice that names only an earliest time stopped when the clock went back. They now go on.

**What else was tried.** Nothing was built. Moving the deadline back out when the clocks are mended would spare an early parking, but the node cannot tell which step was the wrong one.

**Cost.** After such a jump shards park early, and stay so until the real deadline. A false alarm that came on a slow clock lasts up to 2 minutes from then.
The first fix had no such bound, and a model-made attempt to break it kept shards parked for as long as the clock had been slow, though it was mended.

**Test.** `TestANoticeThatStillStandsIsNotTakenForAFalseAlarm`; `TestAFalseAlarmThatCameOnSlowClocksEndsAfterTheLongestNotice`; `test/faults/clocks/jump_ends_a_notice.py`. Only that script, with `REMOVED=1`, covers the watcher: its Go tests have no clock that goes back.
