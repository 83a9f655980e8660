# `DBSIZE` counted expired keys for up to an hour

**Found by** a model that compared 0.10's promises with 0.9's. The manual and the history's checker had been changed to allow it.

**How it showed.** 5,000 sessions expired beside 400,000 keys. `DBSIZE` was still over 3,200 too high 30 s later (`dbsize_counts_expired_keys`). Release 0.9 was exact, and Valkey is off only for a moment.

**Cause.** To spare the disks, a shard of over 256 keys answered from its counts. Those include expired keys until the sweep comes, which in a large shard takes up to 45 minutes.

**Fix.** `DBSIZE` takes the exact census again, which the tools had kept. A shard still answers from its counts while its first expiry is to come, and otherwise reads its keys. `history_check.py` excuses such a count no longer.

| Option | Verdict |
|---|---|
| An index by expiry | It adds a row to every `SET EX`, which is the main job |
| Sweep sooner | That reads the same keys, whether or not anybody asks |
| **Read the keys when asked** | The caller pays, and the manual already says not to poll it |

**Cost.** With 1,000,000 keys of 100 bytes and 500 expired ones, on six nodes that shared four cores: 0.25 to 0.30 s in three calls, where 0.10 took 2 to 4 ms.

**What is left.** With over 16,384 shards it still gives the stored counts, since one monitor would otherwise have every disk read all the time. So does `INFO keyspace`, which exporters poll.

**Tests.** `TestDBSIZELeavesOutExpiredKeysOfALargeShard`, and the script.
