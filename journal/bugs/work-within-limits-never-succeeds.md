# Scripts within the limits never succeeded

**Found by** a model tester of client libraries, on real processes.

## A loop over 750 jobs

**How it showed.** Bull's `clean()` reads three undeclared keys for each job. From 750 jobs on, every try got `NOTAPPLIED`, or the error of 128 fetches.

**Cause.** A run that has missed a key ends once its allowance of rows is spent. That grew only with the rounds that ask for rows. So after the first 32 KiB each round of keys found just a few more jobs.

**Fix.** The allowance grows with the rounds of keys too. In the test, 1,000 jobs take 10 rounds and 5,000 take 12. The first failed after 259.

**Cost.** From its second round of keys on, a script's shards may hand out more rows. Speed was not measured.

**Test.** `TestALoopOverManyUndeclaredKeysTakesFewRounds`; `test/faults/workers/sweep_of_jobs_never_ends.py`.

## A MULTI of EVALSHAs

**How it showed.** A transaction of 60 kB was refused as over 15 MiB, so BullMQ could not add a flow of 600 children.

**Cause.** The gateway put the source in the place of each SHA.

**Fix.** From format 7 a transaction carries each source once (`command.Sources`). If it spans shards, and would be too large with its sources written out, it is computed as one command.

**Test.** `TestATransactionIsChargedOnceForAScriptsSource`; `test/faults/transactions/evalsha_counts_its_source.py`.

## A field of each of 1,000 large jobs

**How it showed.** BullMQ promotes up to 1,000 due jobs in one script, and reads one field of each. Without a tag, and with jobs of 14 kB, every fetch failed on the limit of 12 MiB. So the queue stopped for good.
The removal of 1,000 such jobs by age failed too, so that a job which had succeeded ran three times.

**Cause.** It was first put down to hashes that are fetched whole. A trace showed that the script needs only 110 kB of rows.
A shard hands out what a run there reads, and when the image is too large to copy to each, they run *blind*, without other shards' rows. The jobs' names lie in another shard, so a blind run came to none.
Each lap then served one shard of 64, while the rows that came on a guess filled the image.

**Fix.** From format 7 the host names the single rows that it has lacked, and a shard that runs blind is also asked for those. A blind run that finds nothing no longer discards the shard's earlier rows.

**Cost.** One more read for each such shard, in the same round.

**Test.** `TestALoopReadsAFieldOfManyLargeHashes`; `test/faults/workers/bullmq_queue_stops_for_good.py` and `bullmq_reruns_finished_jobs.py`.
