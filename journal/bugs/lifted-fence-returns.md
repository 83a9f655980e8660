# A lifted fence returned at the source's restart

**Found by** a model tester, on real processes.

**How it showed.** Sentinel failed over during a cut-over, which failed and lifted its fence. At its next restart the master refused every write.

**Cause.** Sentinel's `CONFIG REWRITE` had saved the fence, and the lifting changed only the running setting.

**Fix.** A lifting rewrites the file too.

**Cost.** One more command for each server.

**Tests.** `TestALiftedFenceStaysDownAfterARestart`, and `test/faults/imports/lifted_fence_returns_at_a_restart.py`.
