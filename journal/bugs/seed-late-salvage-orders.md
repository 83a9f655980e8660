# Late orders had a machine fetch one shard again and again

**Found by** two of about 5,000 seeds, such as 33389291 at `d081d96`, which is the one that was traced.

**Cause.** Orders to salvage arrived for seconds after their notices had been withdrawn. Each was fetched, and the leader had each copy deleted.

**Fix.** A node passes over such an order if it knows the sender to have no notice. A doomed sender repeats it.

**Test.** `TestALateSalvageIsNotFetchedOnceItsNoticeIsWithdrawn`.
