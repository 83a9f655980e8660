# One waiting worker kept a list's other waiters asleep

**Found by** a model tester, on real processes. It came with [workers that wait through an outage](workers-quit-in-a-stall.md).

**How it showed.** RQ waited in `BLMOVE`, and the destination's shard lost its majority. Another client's `BLPOP` of the same list ended with nil, 18 s after three jobs had been pushed.

**Cause.** A line sends no watch until the tries across tags that it has called are answered, and a worker's try is not answered during an outage.

**Fix.** A command gives up its turn as soon as a failure of its try is withheld.

**Test.** `TestAWorkerThatWaitsForAnotherShardHoldsUpNoLine` failed before. `waiting_worker_blocks_its_line.py`.
