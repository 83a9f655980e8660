# A script was refused for reading two tags of one shard in turn

**Found by** a model-made test of scripts with undeclared keys, on real processes.

**How it showed.** A script followed 400 undeclared keys through four tags, and got the error for 128 fetches in turn. The manual says that one fetch brings all keys whose names start alike.

**Cause.** A transaction kept one guess at such a prefix for each shard, and began anew whenever the tag changed. So it depended on which tags shared a shard.

**Fix.** Each tag has its own guess (`txn/compute.go`).

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestAScriptMayReadUndeclaredKeysOfTwoTagsOfAShardInTurn` in `internal/redis/txn`.
