# A script across tags is refused while one of its shards' times is ahead

**Closed by** [running time](../running-time.md). A cell's shards share one time that never goes back, and across cells each key is judged by its own. `test/faults/clocks/script_between_shard_times.py` passes, as does `TestCommandsAcrossCellsGoByEachKeysOwnTime`. The rest is as it stood before.

**Found by** a model's reading of `awaitExpiry`, and shown on real processes with stepped clocks.

**How it showed.** A cell started on clocks that were five minutes ahead, and they were mended. A script read a key of a shard that had been written before that, and a key of another shard that had 200 s left. 7 of 7 got `NOTAPPLIED`.

**Cause.** A script runs at the latest of its shards' times, and waits until every shard has reached the expiries that it relied on. One shard's time stands still in the future, so the script finds the other's key expired, and that shard does not agree until the key's time has come.

**What else was considered.** None of these was built.

| Option | Verdict |
|---|---|
| Bring the other shards' times up | Deletes their live keys |
| Run at the earliest time | Shows keys that were seen to expire |
| Judge each key by its own shard's time | Would do, but every command reads one time for all of its keys |

**Test.** `test/faults/clocks/script_between_shard_times.py`, which is expected to fail.
