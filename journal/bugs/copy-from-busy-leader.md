# A copy from a busy leader missed its deadline

**Found by** a model-made test of replication and membership.

**How it showed.** Writers filled a leader's link, and the one free machine was in its zone. A doomed voter of a 2 MB shard was replaced 34 to 66 s after its notice of 30 s (`test/faults/waves/copy_from_busy_leader.py`).

**Cause.** A source was chosen by its zone alone, and a snapshot gives way to the queue on its link.

**Fix.** A leader whose entries queue for its link leaves itself out of the sources, if four others remain.

**What else was tried.** Nothing.

**Cost.** Such a copy may cross zones.

**Test.** The story `move_from_a_busy_leader`.
