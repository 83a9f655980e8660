# Reads of many small collections across tags always timed out

**Found by** a model-made test of the clients.

**How it showed.** `SINTER` of 100 sets of 1,000 members, and a script with `HGETALL` of 30 hashes, got `NOTAPPLIED` every time, with one client and no fault.

**Cause.** Each run on the image found the gaps of one collection: an intersection is empty after the first set that it lacks, and a script stops at its first failed call. So there were one to three rounds for each collection,
and each sent the whole image again. That was 253 MB and 152 MB, for a few MB of data.

**Fix.** Once the rounds have cost more than the rest of all its collections would, the image gets all of that at once, if a quarter of its limit then stays free (`command/gaps.go`). The two are now served in 0.7 s and 0.5 s.

**What else was considered.** Fetching everything after a fixed number of rounds, as `805eb72` did for one collection, makes a few steps on large collections pay for all of them.

**Cost.** Commands that needed just one more round may move about twice the bytes. Collections of over 9 MiB in all still come one by one.

**Test.** `TestReadsOfManySmallCollectionsTakeFewRounds`, and `test/faults/transactions/reads_of_many_collections.py`.
