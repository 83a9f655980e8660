# Given seeds of two clusters, a session takes whichever answers first (open)

**Found by** a model-made test of the operator's tools (`test/faults/restore_two_clusters.py`).

**How it showed.** `restore --existing overwrite` rolled back a write in the live cluster in 11 of 20 runs, with an exit of 0. A gateway with such seeds served the old cluster in 11 of 20 starts.

**Cause.** `dispatch.Dial` binds to the first answer, and only logs another.

**Fix.** `backup`, `restore`, `export` and `import` ask every seed first, as `recover` does, and refuse two clusters.
Still open, and not yet attempted: gateways and Go clients. The check belongs in `dispatch.Dial`, where a dead seed must not hold up a start for long.

**Cost.** Those commands start 3 s later if a seed is silent, or is not given by the address that it advertises.

**Test.** `TestSeedsOfTwoClustersAreRefused` in `internal/ops/admin`, and the script. `test/faults/gateway_two_clusters.py` is expected to fail.
