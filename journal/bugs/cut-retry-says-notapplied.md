# A write whose second try was cut got the first try's `NOTAPPLIED`, though it had applied

**Found by** a model-made reading of release 0.9, and then reproduced in the connection's simulation.

**How it showed.** A worker's write had no hidden token. Its first try was refused. The client ended its input during the second, which applied, and ended as `UNKNOWN`. The reply was `NOTAPPLIED`.

**Cause.** A wait that is cut gives the failure that it has withheld. That is right for a read, and for a write with a token, which keeps its doubt. A write without one had no place for it.

**Fix.** Calls and batches with a patient command now end in one function, `takeResults`, which judges each command by its own result before any wait is looked at. Only batches did so before.

**Test.** `TestAWriteWhoseSecondTryIsCutGetsThatTrysOutcome`.
