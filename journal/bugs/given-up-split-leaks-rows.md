# A split that was given up left rows for good

**Found by** a sweep of the simulation: seed 17995142403830 at `f6c1b014`.

**How it showed.** A shard without keys stored 34 bytes.

**Cause.** A split copies the queue of deleted collections to the child's first hash. Without the child, only a pass over the keys finds those copies, and only an expiry calls for a pass.

**Fix.** Such a copy calls for one.

**Cost.** A split while a large deletion is being swept is followed by a slow pass over each half.

**Test.** `TestASplitThatIsGivenUpLeavesNoRows`, which failed before. The seed passes with the change.
