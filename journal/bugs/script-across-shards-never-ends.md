# Ordinary scripts on keys of two shards never ended

**Found by** a model-made test of the core, before transactions across tags were released (`test/faults/transactions/script_across_tags_never_ends.py`).

**How it showed.** A script that named a key or member by `TIME` or `math.random`, or summed 500 keys that it had not declared, always got `NOTAPPLIED` after 2.5 s, and locked its keys meanwhile.

**Cause.** Such a script runs again until its image lacks no row. Each run drew a new time and new numbers, and so named a new row. And a script that fails on a missing key found only one key a round.

**Fix.** The time and the seed are part of the image, taken from each shard's first prepare, so the runs repeat each other. After every four rounds that missed a key,
the shard also sends and locks all keys with the prefix that the missed ones share, unless those have over 1 MiB. After 128 rounds the script gets an error that says to declare its keys.

**What else was tried.** Nothing.

**Cost.** Such a script may lock keys that it does not use. With slow rounds the hold can still end before the 128th, with `NOTAPPLIED`.

**Test.** `TestAScriptMayNameKeysByTimeOrChance` and `TestAScriptMayReadManyKeysThatItHasNotDeclared` in `internal/redis/txn`.
