# A finished restore asked for a rerun that was then refused

**Found by** a model, in a run of the tests.

**How it showed.** `TestInterruptedImportResumes` failed now and then with "the cluster is not empty".

**Cause.** The last write clears the job's note. If it applied and lost its reply, the job failed, and nothing admitted the rerun.

**Fix.** By then every key is written and the seals are checked, so the job succeeds, and says that the note may remain.

**Cost.** None.

**Test.** `TestAJobIsCompleteThoughItsLastWriteLosesItsReply`.
