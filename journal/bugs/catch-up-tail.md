# Voters that fell behind caught up slowly

**Found by** a model-made test of the third release on real processes.

**How it showed.** They took 52 s, where 10 were meant (`test/faults/network/catch_up_tail.py`). That check now takes 15 s.

**Cause.** The pace was a tenth of what was left, so it fell as they went.

**Fix.** It goes by the peak of the queue.

**What else was tried.** Nothing else is on record.

**Cost.** None is known.

**Test.** `TestAVoterThatFellBehindIsRepairedAsFastAsALostOne`, which fails without the peak.
