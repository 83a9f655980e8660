# A restore did not notice a flush that was given up, or had begun before it (open)

**Found by** a model-made test of the operator's tools (`test/faults/flush_cut_short.py`).

**How it showed.** A client closed its connection 50 ms into `FLUSHALL`. The restore exited with 0, and 62,551 to 90,987 of 600,000 keys were missing. Reading showed that a flush which had begun before the restore could do the same.

**Cause.** A job learnt of a flush only from its note, which is in one shard. A flush reached that shard in its turn, so it could delete keys long before or after.

**Fix.** A flush takes its first step in the note's shard. From cluster format 4, a job also seals each shard before it uses it, with a row that every step of a flush deletes (`command/seal.go`), and checks all seals at its end. That holds for flushes from old gateways too.
Still open: below format 4 there is no such row, so a flush that began earlier, or that an old gateway gives up, can still go unnoticed.

**What else was tried.** Deleting the note again after a flush's last step was considered. It misses a job that ends first, and a flush that is given up.

**Cost.** A flush takes one more round trip, and deletes nothing while the note's shard is away. A job makes one small write for each pair of source and target shard, and one more for each target shard. A seal stays for 7 days.

**Test.** `TestNoStepOfAFlushGoesUnnoticed` and `TestAFlushThatIsCutShortFailsAJobInAnOlderCluster` in `internal/ops/backup`. `TestOpenBugAnOlderClusterMissesAFlushThatBeganEarlier` shows what is open.
