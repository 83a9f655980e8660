# A shard kept one voter in another cell for good

**Found by** sweeps of the simulation: seeds 7700195 at `0b9cb8f1`, and 17995139200470 at `61b0204f`.

**How it showed.** The shard was healthy, and never finished its move to its home.

**Cause.** Only one machine there could take the voter, and it had twice its cell's mean. In a cell with few shards, one replica may be that much.

**Fix.** A machine with under eight replicas takes such a voter whatever the mean. A fuller one still does not, so a pool of one machine is not given a copy of every shard.

**Cost.** Such a machine may hold more than twice the mean.

**Test.** `TestFewShardsReachAHomeWhosePoolsAreUneven`, which failed before. Both seeds pass with the change.
