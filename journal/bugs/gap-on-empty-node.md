# A log that was damaged while the node was empty dropped all later writes

**Found by** a model-made test of power cuts and damaged disks (`test/faults/commands/gap_on_empty_node.py`).

**How it showed.** An empty node started on a garbled log, became a voter, and saved a write. After a plain restart its replicas were blank, and after `recover` the write was gone.

**Cause.** After damage the log skips a number, so that it reads as damaged until a checkpoint has stored that the replicas are blank. Only a replica asked for that checkpoint.
With none, the node acknowledged batches beyond the gap, where no start reads.

**Fix.** A store that opens with a damaged log and no replica moves the log's start past the gap before it returns. It is in the store, so it also holds for a node that has not joined yet.
With replicas, their checkpoint is first in the queue, and nothing starts before it.

**What else was tried.** Nothing.

**Cost.** One sync at such a start.

**Test.** `TestAnEmptyNodeKeepsWhatItLogsAfterDamage` in `internal/driver/store`.
