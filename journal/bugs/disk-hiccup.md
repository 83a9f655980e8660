# A disk that hung briefly had its machine copied

**Found by** a model-made test of the third release on real processes.

**How it showed.** One hang cost a copy of all that the machine held (`test/faults/damage/disk_hiccup.py`).

**Cause.** An ailing machine counted as one that leaves for good.

**Fix.** It counts as absent, like a silent one: its voters change places with their standbys.

**What else was tried.** See [one-queue.md](../one-queue.md).

**Cost.** A disk that stays hung is given up only after 5 s.

**Test.** `TestAHungDiskCostsNoCopy`, which fails if an ailing machine counts as departing.
