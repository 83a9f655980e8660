# A restore that had stalled undid later writes

**Found by** a model tester, on real processes. Release 0.8 has it too.

**How it showed.** A restore was suspended, and the same command ran again to its end. Shards split as they filled. The application then deleted and set keys, and the first run went on: it revived up to 162 of 600 deleted keys, and exited with 0.

**Cause.** Nothing stopped an earlier run. It skipped what the marks covered, but those are kept for each depth of a shard, and it did not look at the depths that only the rerun had seen. A rerun with `--afresh` shared no marks at all.

**Fix.** The later run takes over (`backup/takeover.go`). It records itself in the first shard, and then ends the earlier runs' leases in every shard. A run takes a lease, and then looks at that record. So an earlier run either sees the later, or loses its lease.

**A second fix.** Another model tester stalled the first run earlier, while it verified the backup. It then woke as the "later" run, and undid 600 of 600 writes. A run now reads the record at its first look at the cluster, and takes over only if that has not changed.
A third tester found that this let an `overwrite` pass over a `keep` which had begun meanwhile. Only a run's own kin is now held to that first look.
One that stalls before that look cannot be told from a new start. An import checks its file first, since the file's checksum names the job.

**What else was weighed.** Reading every depth's mark is smaller, but leaves `--afresh`, and a split between the reading and the write.

**Cost.** Of two runs at once, one now exits with 1, also if the other then refuses to go on. A repeated restore makes one more round of all shards. The record needs format 7, as restores do already.

**Test.** `TestARunThatWasTakenOverUndoesNoWrite`, whose twelve cases failed before, and `TestARunThatStallsBeforeItsFirstWriteUndoesNothingAfterItsRerun`, whose four did, as did `TestAnOverwriteTakesOverFromAKeepThatBeganMeanwhile`. `test/faults/backups/stalled_restore_undoes_later_writes.py` and `restore_stalls_before_it_takes_over.py`.
