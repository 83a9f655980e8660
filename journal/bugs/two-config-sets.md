# Two `CONFIG SET`s at once left shards with different settings

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** Both got `OK`. `CONFIG GET` said `$E`, and 14 of 200 `SET`s had an event.

**Cause.** Each caller wrote every shard, in no order with the other.

**Fix.** The first shard decides. After writing it, a caller brings the others in line with it, until it finds it unchanged. So whoever writes a shard last has afterwards seen that value at the first shard, and whoever changes that one later writes them all again.

**Cost.** `CONFIG SET` writes each shard twice.

**Test.** `TestTwoConfigSetsLeaveOneSetting`, and `two_config_sets_split_the_shards.py`.
