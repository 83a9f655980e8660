# A restore did not notice a flush that was given up, or had begun before it

**Found by** a model-made test of the operator's tools (`test/faults/backups/flush_cut_short.py`).

**How it showed.** A client closed its connection 50 ms into `FLUSHALL`. The restore exited with 0, and 62,551 to 90,987 of 600,000 keys were missing. Reading showed that a flush which had begun before the restore could do the same.

**Cause.** A job learnt of a flush only from its note, which is in one shard. A flush reached that shard in its turn, so it could delete keys long before or after.

**Fix.** A flush takes its first step in the note's shard. From cluster format 4, a job also seals each shard before it uses it, with a row that every step of a flush deletes (`command/seal.go`), and checks all seals at its end. That holds for flushes from old gateways too.
A job that begins below format 4 has no such row, even if the format rises meanwhile. It reads its source again at the end, and fails if the cluster lacks any key. Keys that expire within a minute are not looked for.

**What else was tried.** Deleting the note again after a flush's last step was considered. It misses a job that ends first, and a flush that is given up.
So does a marker key in each shard: a flush goes through a shard in steps, and may begin after the marker or stop before it.

**Cost.** A flush takes one more round trip, and deletes nothing while the note's shard is away. A job makes one small write for each pair of source and target shard, and one more for each target shard. A seal stays for 7 days, and a full machine refuses it as it does the keys.
Below format 4 the source is read once more, and a client's deletion of a restored key fails the job too.

**Test.** `TestNoStepOfAFlushGoesUnnoticed` and `TestAFlushThatIsCutShortFailsAJobInAnOlderCluster` in `internal/ops/backup`. `TestAnOlderClusterMissesNoFlushThatBeganEarlier` has format 3, and a format that rises during the job.
