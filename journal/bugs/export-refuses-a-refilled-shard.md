# `export` refused a recreated shard that had its keys back

**Found by** a model tester, on real processes, once for each way.

**How it showed.** After `recover`, the keys came back by `import --existing keep`, or by a follower's new copy. `export` still said that the shard lacks its keys, and every backup was partial.

**Cause.** Only a restore marked a shard as refilled.

**Fix.** A cut-over has compared every key with the source, so it now marks the shards too, before it opens them. Each mark holds only for the recovery that preceded the comparison.
An import still marks nothing, on purpose: a file does not show that it has all of a shard's keys, and a wrong mark lets `prune` delete their last copy. The refusal now says what to do in that case.

**Cost.** One more round to each shard while writes are stopped, and only in a cluster that has had a recovery.

**Test.** `TestACutOverShowsThatARecreatedShardHasItsKeysBack`, which failed before.
