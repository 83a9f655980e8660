# Sound nodes were unready after a large drain

**Found by** a model-made test of the operator's tools, once, and then shown by the test below.

**How it showed.** After over half of a cell was drained and stopped, a remaining node's `/readyz` was 503 for about 30 s.

**Cause.** The stopped machines counted as silent until they were given up, so the node took itself for cut off.

**Fix.** A silent machine that was draining does not count for that.

**What else was tried.** Nothing. Doomed machines still count, since a cell that was shut down as a whole must go on looking for them.

**Cost.** None.

**Test.** `TestMachinesThatWereDrainedAndStoppedLeaveNobodyIsolated` in `internal/core/node`.
