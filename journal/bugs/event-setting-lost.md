# Recovered shards and restored clusters sent no keyspace events

**Found by** a model tester, on real processes.

**How it showed.** After `recover`, `CONFIG GET` still showed the setting, and 33 to 51 of 200 later writes had no event. The manual said that backups lack the setting.

**Cause.** Each shard stores the setting for itself, and neither tool carried it.

**Fix.** `recover` takes it from the latest replica in any cell, and sends it with each rebuild. A backup lists it, and a restore with `--existing refuse` sets it at its end, unless the cluster has its own.

**Cost.** `recover` inspects the other cells' machines once. Nodes of 0.8 neither tell nor take the setting in a recovery.

**Test.** `TestARebuiltShardGetsTheLatestEventSettingOfAnyCell`, `TestOnlyANewClusterGetsTheBackupsEventSetting`, and the case `setting` of `test/faults/pubsub/events_after_recover.py`.
