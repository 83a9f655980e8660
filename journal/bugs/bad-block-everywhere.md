# With a different bad block in each replica, two were deleted and a notice lost the shard

**Found by** a model-made test of the documented limits (`test/faults/damage/bad_block_everywhere.py`).

**How it showed.** Five replicas each had one flipped bit, and every key could be read. After a full notice to all five, with empty machines waiting, all keys were gone.

**Cause.** A replica could only be copied whole, so one bad block made it useless as a source. The repair was to delete it first and copy afterwards, though no sound source might exist.

**Fix.** A damaged replica is mended in place. It finds the spans that it cannot read, asks any other replica for just those rows, and writes its tables again with them.
It keeps its log and its vote throughout, and is not deleted if no source has the rows. The patch is as of a later entry than the tables,
so it is used only once a checkpoint has passed that entry, and only if the entry is of the replica's own log. A fault that has passed needs no patch at all.
Other replicas then move out of the files that it shared. Without that `TestOneBadBlockCostsOneReplica` failed once: all four replicas were mended, but a file with a bad block stayed.

A source that is damaged within the spans sends the rest and names what it lacks, and the next is asked for that. Before, each failed whole, and a replica that shared a bad span with every other
was never mended (`test/faults/damage/bad_blocks_overlap.py`). Nodes report their damaged replicas, so the status shows them. A node without room for a mend waits: it is full, and would have refused the new copy
for which it used to delete its own. A read that fails with `EBADMSG` or `EUCLEAN` counts as damage too; it used to stop the node.

**What else was tried.** At first a source said nothing while it counted a patch's rows, block by block. A model-made test of the fix (`test/faults/damage/large_hole_never_mended.py`) showed that
a lost table of 100 MB was then never mended, since the receiver gave up after 2 s. The source now reads ahead and sends heartbeats (`TestASourceThatCountsRowsForLongIsWaitedFor`).
Splicing a new replica from two sources was set aside: its rows would be of no single entry until it had caught up, and it could be a source meanwhile.

**Cost.** A mend reads the shard twice and writes it once. A snapshot's request has new fields, which earlier releases ignore.
The simulation's disk cannot mend, so it plays only deleting and copying, which leaders still grant to nodes of earlier releases.

**Test.** `TestTwoDamagedReplicasMendEachOther`, `TestAReplicaIsMendedFromSeveralThatShareItsDamage` and `TestAFileSystemsOwnCheckCostsOnlyItsReplica` in `internal/driver/store`, `TestEveryRowOutsideTheHolesCanBeRead` in `internal/driver/table`,
`TestAPatchIsUsedOnlyOnceTheReplicaHasStoredItsEntry` and `TestWhatOneSourceLacksIsAskedOfTheNext` in `internal/core/node`, `TestAShardWithADamagedVoterIsNotHealthy` in `internal/core/planner`, and `TestAReplicaThatCanBeMendedIsNotDeleted` in `internal/core/replica`.
