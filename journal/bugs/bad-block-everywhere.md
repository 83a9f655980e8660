# With a different bad block in each replica, two were deleted and a notice lost the shard

**Found by** a model-made test of the documented limits (`test/faults/bad_block_everywhere.py`).

**How it showed.** Five replicas each had one flipped bit, and every key could be read. After a full notice to all five, with empty machines waiting, all keys were gone.

**Cause.** A replica could only be copied whole, so one bad block made it useless as a source. The repair was to delete it first and copy afterwards, though no sound source might exist.

**Fix.** A damaged replica is mended in place. It finds the spans that it cannot read, asks any other replica for just those rows, and writes its tables again with them.
It keeps its log and its vote throughout, and is not deleted if no source has the rows. The patch is as of a later entry than the tables,
so it is used only once a checkpoint has passed that entry, and only if the entry is of the replica's own log. A fault that has passed needs no patch at all.
Other replicas then move out of the files that it shared. Without that `TestOneBadBlockCostsOneReplica` failed once: all four replicas were mended, but a file with a bad block stayed.

**What else was tried.** At first a source said nothing while it counted a patch's rows, block by block. A model-made test of the fix (`test/faults/large_hole_never_mended.py`) showed that
a lost table of 100 MB was then never mended, since the receiver gave up after 2 s. The source now reads ahead and sends heartbeats (`TestASourceThatCountsRowsForLongIsWaitedFor`).
Splicing a new replica from two sources was set aside: its rows would be of no single entry until it had caught up, and it could be a source meanwhile.

**Cost.** A mend reads the shard twice and writes it once. A snapshot's request has a new field, which earlier releases ignore and answer with the whole shard.
A node whose disk has less free space than the replica's size still deletes it first. The simulation's disk cannot mend, so it plays only that way.

**Test.** `TestTwoDamagedReplicasMendEachOther` in `internal/driver/store`, `TestEveryRowOutsideTheHolesCanBeRead` in `internal/driver/table`,
`TestAPatchIsUsedOnlyOnceTheReplicaHasStoredItsEntry` in `internal/core/node`, and `TestAReplicaThatCanBeMendedIsNotDeleted` in `internal/core/replica`.
