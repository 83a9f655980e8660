# Scripts within the limits never succeeded (open)

**Found by** a model tester of client libraries, on real processes.

## A loop over 750 jobs

**How it showed.** Bull's `clean()` reads three undeclared keys for each job. From 750 jobs on, every try got `NOTAPPLIED`, or the error of 128 fetches.

**Cause.** A run that has missed a key ends once its allowance of rows is spent. That grew only with the rounds that ask for rows. So after the first 32 KiB each round of keys found just a few more jobs.

**Fix.** The allowance grows with the rounds of keys too. In the test, 1,000 jobs take 10 rounds and 5,000 take 12. The first failed after 259.

**Cost.** From its second round of keys on, a script's shards may hand out more rows. Speed was not measured.

**Test.** `TestALoopOverManyUndeclaredKeysTakesFewRounds`; `test/faults/sweep_of_jobs_never_ends.py`.

## A MULTI of EVALSHAs

**How it showed.** A transaction of 60 kB was refused as over 15 MiB, so BullMQ could not add a flow of 600 children.

**Cause.** The gateway put the source in the place of each SHA.

**Fix.** From format 7 a transaction carries each source once (`command.Sources`). If it spans shards, and would be too large with its sources written out, it is computed as one command.

**Test.** `TestATransactionIsChargedOnceForAScriptsSource`; `test/faults/evalsha_counts_its_source.py`.

## What is left

BullMQ promotes up to 1,000 due jobs in one script, and reads one field of each. A small hash lies in its key's own row, which is fetched whole. So without a tag, 1,000 jobs of 14 kB pass the 12 MiB that a script may read across shards, at every fetch.
A fix needs images with parts of rows, and changes that are staged as such. That was not built. `test/faults/bullmq_queue_stops_for_good.py` shows it.
