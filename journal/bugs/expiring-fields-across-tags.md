# A script across tags was never served while other fields of its hash expired

**Found by** a model-made test of the clients.

**How it showed.** A script read one live field, and counted in a key of another shard, whose leader was 3 ms further away. With some other field expiring every 2 ms, 12 of 13 calls got `NOTAPPLIED`.

**Cause.** The commands run at the latest of the shards' times. If they took a field for expired that was not so by the earliest, the attempt began again, and met the next expiry in the same gap.

**Fix.** The attempt keeps its locks, and asks each shard to log that time. It then stages what it has computed (`txn/compute.go`). The read that it uses is the one that validates reads across shards, so older nodes answer it.

**What else was considered.** Judging each key by its own shard's time would give one script several times, and a key that it moves could change its fate on the way.

**Cost.** One more round, only where the attempt used to be repeated. It asks again and again, for up to 250 ms, while a leader's clock is behind.

**Test.** `TestAScriptIsServedWhileOtherFieldsExpire`, and `test/faults/transactions/expiring_fields_across_zones.py`.
