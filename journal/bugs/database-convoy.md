# In databases 1 to 15, a long script held up its shard's new keys

**Found by** a model-made check of recorded histories (`test/faults/commands/database_convoy.py`).

**How it showed.** Beside scripts of 0.1 s that each stored a new key, writes that made unrelated keys had a p90 of 94 to 123 ms, against 10 ms for overwrites. Database 0 did not show it.

**Cause.** Each key that is made or deleted outside database 0 rewrote the shard's one row of counts (`command/databases.go`). The long write lost a conflict on that row, and then held its latch for the whole of its second run.

**Fix.** From format 4 the large and the long lane each have a row of counts, and a database's count is the sum of the three. Each of those lanes has one worker, so its row meets no conflict.
A job that moves on to a later lane no longer takes along the latch of a row that changed during its unfinished run. The p90 is then 9 ms, against 8.

**What else was tried.** Removing rows that cancel out whenever a shard loses its last key: in database 0 too, that `DEL` then had to wait for a worker, which a story showed. Counts in the ledger were not built. They would have needed a migration.

**Cost.** A census reads three rows. Rows that cancel out may stay until a flush, or until the shard's last key goes from such a database. A job may lose one more run before it has a row's latch.

**Test.** `TestASlowRequestSharesNoRowWithOthersThatMakeKeys`, and the story `job_that_makes_a_key_in_another_database`, which fails without either part.
