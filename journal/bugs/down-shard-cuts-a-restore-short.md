# One shard that was down kept all later writes out of a restore

**Found by** a model tester, on real processes, also in 0.10.

**How it showed.** One shard lost its majority, and the others took 100 orders in the next 20 s. Then the cluster was lost. `changes` listed all 100, but `restore --until latest` gave none, and exited with 0. A later time was refused.

**Cause.** `latest` is the last moment up to which the feed is complete, and that stands still while any shard is silent. A gap since the last base bars it too. Nothing else restored what had been shipped.

**Fix.** `--partial`, which already takes a backup that lacks shards, now goes with `--until latest`. It takes each request that [the sieve](gap-costs-a-region-more.md) passes, whatever its date, and exits with 1 as for any partial backup.
Without that flag the command says how much later the feed goes.

**Why it is not the default.** The result is no moment, and `latest` promises one. An earlier change gave that up, and [had to be taken back](../the-feeds-clock.md).

**Test.** `TestAPartialRestoreHasWhatTheHealthyShardsHaveShipped`, `one_down_shard_cuts_latest_short`.
