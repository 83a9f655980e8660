# A half-built standby started again when it was called up

**Found by** a model-made review.

**How it showed.** It was found by reading.

**Cause.** A snapshot that became more urgent was cancelled, to take its new place at both ends.

**Fix.** It changes class while it runs.

**What else was tried.** Nothing else is on record.

**Cost.** None is known.

**Test.** `TestAStandbyThatBecomesARepairKeepsWhatHasArrived`, which fails with the cancellation.
