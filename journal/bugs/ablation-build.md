# `test/ablation/build` failed

**Found by** a model-made review.

**How it showed.** The script ended with an error.

**Cause.** It edited a file that no longer existed.

**Fix.** It is deleted.

**What else was tried.** Nothing else is on record.

**Cost.** None is known.

**Test.** None, since nothing is left to run.
