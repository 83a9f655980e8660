# A notice that came while most clocks were back was acted on late

**Closed by** [running time](../running-time.md). A notice now counts from the `Date` header of the cloud's reply. Without one, the rule below still applies. `test/faults/clocks/notice_while_clocks_are_back.py` passes, as does `TestANoticeCountsFromTheCloudsOwnClock`. The rest is as it stood before.

**Found by** a model-made attempt to break the fixes for clocks. `3913ea9` has it.

**How it showed.** All clocks went back by a minute, and three of five machines then got 30 s of notice. Nothing was parked at the deadline, and none of 40 saved keys could be read.

**Cause.** The cloud names a true time. The node compared it with its own clock and the agreed time, and both had gone back.

**Fix.** If the time seems further away than AWS's 2 minutes, it is also due by the time as it ran before the step. That covers any step on AWS.

**What is left.** A shorter notice, such as Azure's 30 s, is still acted on late by a step of up to the difference. It looks like a longer notice after a true correction.

**What else was tried.** `fb18059` went by the earlier time for every notice. A model-made attempt to break it corrected the clocks by a minute, which a cell remembers for 33 hours. Shards then parked as soon as a notice came,
refused writes for 9 s, and were all lost when the one staying machine crashed. That needs no wrong clock at the time, so it was the worse bug.

**Cost.** After a true correction, and until the clocks are trusted, a notice of over 2 minutes, as for Azure's `Terminate`, is due early by the step.

**Test.** `TestANoticeThatComesWhileTheClocksAreBackIsHeededInTime`, `TestANoticeAfterATrueCorrectionIsNotDueEarly`; `test/faults/clocks/notice_after_a_correction.py`. `notice_while_clocks_are_back.py` shows what is left, and is expected to fail.
