# A trace's `PREEMPTED` counted as stopped

**Found by** a model-made test of the third release on real processes.

**How it showed.** The timetable lacked those losses, with no error (`test/faults/waves/trace_words.py`).

**Cause.** Any word but `preempted` in lower case meant a voluntary stop.

**Fix.** Case does not matter, and an unknown word is refused.

**What else was tried.** Nothing else is on record.

**Cost.** A trace with other words must be edited.

**Test.** `TestEveryTraceFormatTellsTheSameStory`, which fails without the fix.
