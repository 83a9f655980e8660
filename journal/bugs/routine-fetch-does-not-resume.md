# A rescue that began as a routine copy did not resume

**Found by** a model tester of the core, who read the new code for resumed fetches.

**How it showed.** One of a shard's six holders got notice, and the others a second later. One restart or pause of the only receiver then lost the shard (`rescue_that_began_as_routine_restarts`).

**Cause.** Whether a fetch could be resumed was decided as it began. A wave's first notice starts a routine copy, which only later becomes a rescue.

**Fix.** Every fetch of 64 KiB or more can be resumed. The source decides when a snapshot breaks: it keeps none that is still routine then, so a disk that runs short gets its space back as before.

**Cost.** A routine fetch writes one empty file more, and its receiver keeps a broken one for 30 s unless it is full.

**Test.** `TestARoutineSnapshotCanBeResumedOnceItIsARescue`.
