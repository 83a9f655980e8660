# A few thousand small changes were refused as 24 MiB written

**Found by** a model-made test of what a Redis client sees (`test/faults/transactions/rewrites_count_as_written.py`).

**How it showed.** A transaction of 15,000 `ZADD`, or a script that added 15,000 times to one score, passed the limit on bytes written.

**Cause.** Each command writes the key's row and a node of each height again. The limit added up all the versions, though the log gets only the last.

**Fix.** `Tx.Size` counts each row once. The earlier versions count toward the request's 64 MiB of memory, since an error may have to bring them back.

**What else was tried.** Nothing.

**Cost.** None. Memory now ends such a request, at about two and a half times as many changes.

**Test.** `TestARowThatIsWrittenAgainCountsOnce` in `internal/redis/command`.
