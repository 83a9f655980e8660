# Two restores spliced a collection, hid a flush from each other, or shared an empty cluster

**Found by** a model-made test of backups, imports and upgrades (`test/faults/backups/two_jobs_mix_a_key.py`, `test/faults/backups/flush_hidden_by_second_job.py`).

**How it showed.** Two sources with a long list of one name were loaded side by side. Both exited with 0, and the list had elements of each.
A restore during which the cluster was flushed exited with 0, a quarter of its keys missing, if a second job had started since.
Two that started together on an empty cluster were both admitted (`test/faults/backups/two_restores_at_once.py`).

**Cause.** A large key is built under a hidden name, which had only the database and the key. And a job looked for a flush by whether any note existed, which any job's start makes so. Nothing stood between counting the keys and writing the first.

**Fix.** The hidden name has the run's random id. The note's row keeps the stamp of the write that made it, and each job compares that with the one at its start.
A job now also writes its note every 10 s, so it learns of a flush early, and may last longer than the note's 7 days.
A job that refuses existing keys claims the cluster in one write, counts the keys again, and gives the claim up when it has finished. A flush ends the claim.
The first two need cluster format 3, and the claim format 4. A job waits up to 10 s for the format that it needs, and then refuses.

**What else was tried.** On paper, a claim from the plain notes of format 3. Both jobs can lose that, and the loser's second run could not tell a live winner from a dead one.
A claim in an ordinary key would work at any format, but clients and backups would see it. An empty cluster has nothing to lose by finishing its upgrade.

**Cost.** No restore or import runs while a node of `19472a2` or earlier is left, and none without `--existing` while one of `805eb72` is. The `restore` of `19472a2` still reads today's backups.
After a job that died before its first key, another source needs a flush or `--existing`. An interrupted run's half-built key stays for its hour.

**Test.** `TestTwoJobsDoNotMixAKey`, `TestASecondJobHidesNoFlush`, `TestOnlyOneOfTwoJobsGetsAnEmptyCluster` and `TestAClusterThatCannotKeepJobsApartIsRefused` in `internal/ops/backup`.
