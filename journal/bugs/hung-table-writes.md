# A disk that hung under its tables was never called ailing

**Found by** a model tester of the core, on real processes with a disk served over FUSE.

**How it showed.** A new machine's disk hung just after it joined. It swallowed the rescues of a wave, and half of the shards parked, though other machines had room.
On another machine only the syncs of tables hung. It kept its leads, and those shards refused writes for good.

**Cause.** A node timed only the log's writes and its clients' reads. A machine with no replica makes neither, and a checkpoint is neither.

**Fix.** The store also times each write of a table and of the manifest, which covers checkpoints, merges and arriving copies. One that takes 4 s makes the machine ailing.

| Option | Verdict |
|---|---|
| The log's bound of 1 s | A sync of a table can take that long on a sound, busy disk, and no request waits for it |
| Pebble's health checks of a file system | They look every 2 s, and miss the store's own calls on a file's descriptor |
| **The store's own timer, and a node that watches the call for its last second** | Chosen. A pause of the process makes any call look long, but only for an instant |

**Cost.** Two locks and clock readings for each block that is written. That was not timed.

**Test.** `TestAHungWriteOfATableMakesAMachineAilingAndAPauseDoesNot`, `TestACallThatHangsIsTimedUntilItReturns`; `hung_newcomer_swallows_rescues`, `hung_checkpoint_refuses_writes`.
