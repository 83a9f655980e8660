# In databases 1 to 15, a long script holds up its shard's new keys (open)

**Found by** a model-made check of recorded histories.

**How it showed.** Beside scripts of 0.1 s that each stored a new key, writes that made unrelated keys had a p90 of 94 to 123 ms, against 10 ms for overwrites. Database 0 did not show it.

**Cause.** Each key that is made or deleted outside database 0 rewrites the shard's one row of counts (`command/databases.go`). The long write loses a conflict on that row, and then holds its latch for the whole of its second run.

**Fix.** None. The counts could be effects that the ledger adds up, as those of database 0 are, which changes what is replicated.

**What else was tried.** Nothing.

**Cost.** Only time. Database 0 avoids it.

**Test.** `test/faults/database_convoy.py`, which is expected to fail.
