# Triage went by a shard's first deadline

**Found by** a model-made stress test on real processes.

**How it showed.** Three pools had 30 s of notice and a fourth 120 s. 5 to 7 of 72 shards refused writes for up to 31 s, though the links could have saved all.

**Cause.** A majority that lasted 120 s tied with one that lasted 30. And on-demand links stayed idle while any spot machine had room.

**Fix.** [Horizons](../horizons.md).

**What else was tried.** See there.

**Cost.** A rescue may use an on-demand machine that a slower one would have left empty.

**Test.** `TestUrgencyGoesByWhatEndsWhen`, `TestTriageGoesByTheEndOfAMajority`; `test/faults/waves/triage_ignores_late_deadline.py`.
