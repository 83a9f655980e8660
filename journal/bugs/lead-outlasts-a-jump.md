# After a mended jump a gateway dated its writes ahead for good

**Found by** a model-made attempt to break the fixes for clocks. `3913ea9` has it.

**How it showed.** All clocks were 5 s ahead for 2 s. Ten seconds later, about 170 of 180 confirmed writes were overwritten by ones that another gateway's clients had given up 20 ms before.

**Cause.** The jump left the shard's time a second ahead, and its leader told the gateway so. Each later refusal lowered that lead, until it was within the 100 ms that leaders let pass. There it stayed,
so that gateway's writes seemed newer than those that followed them. A lead that a slow reply had made negative stayed too.

**Fix.** A lead that no leader would correct is forgotten: a small one after 100 ms, and a negative one after 5 s. The gateway then dates its writes as a new one would.
Attempts still lapse by a negative lead, however old.

**What else was tried.** The first fix forgot it for that too. A model-made attempt to break it then had 20 of 20 writes land after their `UNKNOWN`, through a gateway that was 2 s ahead.
Forgetting every lead would cost all writes in flight an attempt every 5 s while a shard's time stands far ahead.

**Cost.** A gateway whose time is over 100 ms ahead of a shard's pays one more round trip to it every 5 s.

**Test.** `TestALeadThatNoLeaderWouldCorrectIsForgotten`; `TestAnAttemptLapsesByAShardThatWasBehindHoweverLongAgo`; `test/faults/clocks/lead_outlasts_a_jump.py` and `correction_forgotten.py`.
