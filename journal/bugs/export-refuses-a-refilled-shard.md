# `export` refuses a recreated shard that has its keys back (open)

**Found by** a model tester, on real processes, once for each way.

**How it showed.** After `recover`, the keys came back by `import --existing keep`, or by a follower's new copy. `export` still said that the shard lacks its keys.

**Cause.** Not traced. Probably only a restore marks a shard as refilled.

**Fix.** None was tried.

**Test.** None.
