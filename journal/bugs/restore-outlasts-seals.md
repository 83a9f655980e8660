# A restore of over seven days ended by saying that the cluster was flushed

**Found by** a model-made test of the operator's tools, which passed the days by stepping every clock.

**How it showed.** Every key was there, but the restore exited with 1, and told the operator to empty the cluster and begin again. At the default rate that is any restore of 30 TB or more.

**Cause.** A regression of [the seals that notice a flush](flush-cut-short.md). A seal lasts seven days, and a job renewed only its note. At its end it took a lapsed seal for one that a flush had deleted.

**Fix.** A job renews its seals once a day, which also checks them.

**What else was considered.** A seal without a lifetime would leave a row in every shard for good, and change what a replicated command stores.

**Cost.** One small write a day to each shard that the job has used.

**What is left.** A job that is interrupted more than seven days after its start is not resumed, since its first marks may soon be gone. It is refused with that reason, and `--existing keep` finishes it.

**Test.** `TestAJobOfManyDaysIsNotTakenForFlushed`, and `test/faults/backups/restore_outlasts_seals.py`.
