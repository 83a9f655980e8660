# Probes of the disk made an emptied node's log grow

**Found by** a model's review of the design, and then shown by the test below.

**How it showed.** Only in that test: no number of probes led to a checkpoint.

**Cause.** A slow node times its disk with up to 100 empty writes a second. Only entries counted towards a checkpoint, and a node that has given up its replicas has none.

**Fix.** Probes count too.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestProbesOfTheDiskLeadToACheckpoint` in `internal/core/replica`.
