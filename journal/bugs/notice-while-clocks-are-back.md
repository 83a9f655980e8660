# A notice that came while most clocks were back was acted on late

**Found by** a model-made attempt to break the fixes for clocks. `3913ea9` has it.

**How it showed.** All clocks went back by a minute, and three of five machines then got 30 s of notice. Nothing was parked at the deadline, and none of 40 saved keys could be read.

**Cause.** The cloud names a true time. The node compared it with its own clock and the agreed time, and both had gone back.

**Fix.** The time is also due by the time as it ran before the step, which deadlines of writes already go by.

**What else was tried.** Nothing.

**Cost.** After a true correction, and until the clocks are trusted, notices are due early by the step. A shard that would lose its majority then parks, and refuses writes, where it might have moved in time.

**Test.** `TestANoticeThatComesWhileTheClocksAreBackIsHeededInTime`; `test/faults/notice_while_clocks_are_back.py`.
