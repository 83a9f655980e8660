# A brief shortage at a merge ended the node with "a table is corrupt"

**Found by** a model-made test of storage (`test/faults/damage/brief_shortage_exits.py`).

**How it showed.** The node exited with `compact rows: a table is corrupt` when its limit of open files was lowered for a moment.

**Cause.** A file is created by its first write, and a failure was not remembered. Ending the table then created the file after all and wrote an index of no block,
and that error replaced the shortage, which the merge would have waited out.

**Fix.** A file that could not be created gives the same error to every later write. Failed writes to an open file were final already.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestAMergeWaitsOutABriefShortage` in `internal/driver/store`.
