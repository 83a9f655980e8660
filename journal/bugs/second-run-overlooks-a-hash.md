# A second run of a restore overlooked a large hash

**Found by** a model-made test of the operator's tools (`test/faults/backups/rerun_timed_hash.py`).

**How it showed.** A restore wrote a hash of 5,000 fields, all but one of them expired, and was interrupted. The hash was then deleted or changed. The second run exited with 0, and left it so.

**Cause.** A second run does not look for keys that have expired. It judged a hash by its first entry, though a field of a later one may live.

**Fix.** A key is looked up once, at the first of its entries that lasts. The check at the end of a job below format 4 does the same.

**What else was tried.** Looking up every key of several entries was considered. A hash whose fields have all expired would then pass for a deleted one.

**Cost.** None.

**Test.** `TestASecondRunLooksForALargeHashIfAnyFieldLives`, and the script.
