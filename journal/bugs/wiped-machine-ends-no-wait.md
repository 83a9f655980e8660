# After a power loss, shards waited for good for the former nodes of one wiped machine

**Found by** the simulation: seed 17995129562612 at `6dea4625`, and by its looks 17995116786817 at `8833e7c7`.

**How it showed.** All five voters of a shard were back after a power loss, in a fleet of one cell, and never elected a leader.

**Cause.** A machine without replicas had been wiped three times, had joined under a new id each time, and was then lost. The voters' disks knew none of those ids, so they waited for all but two of them.
The planner would have given them up, but only once it knew every shard.

**Fix.** The wait is for machines that could have saved a write by themselves, which takes three pools. So the silent ones are now counted by pool. One whose pool is unknown counts as a pool of its own.

**What is left.** Three such machines in three pools, which are most of those that joined since the start, still hold the shard until `recover`. They look just like machines that it has moved to.

**Test.** `TestAStartMissesLaterMachinesOnlyInThreePools`, which failed before, with a planted bug.
