# A parked home left other shards' keys locked

**Found by** a model-made test of transactions across tags.

**How it showed.** A wave parked one of two cells. Clients kept trying `MSET` over a key in each, and their gateway was killed. The healthy cell's keys stayed locked for as long as the other was parked (`test/faults/transactions/parked_home_locks.py`).

**Cause.** A participant asks the home, which must log an abort before it may answer *release*. A parked shard logged nothing.

**Fix.** A sealed shard logs the two steps that only drop a transaction, *abort* and *release*, when they come as errands. They acknowledge no write, and can be lost only with the parked voters, which takes `recover --accept-data-loss`.
This also frees keys that were still locked in the parked shard itself. Such steps no longer spoil a backup's copy of a shard that was not told of the cut, since a backup leaves those transactions out anyway.

**What else was tried.** Nothing was built. The finder proposed that gateways avoid a parked home, which would leave the transactions in flight as it parks.

**Cost.** None measured. A transaction that committed just as a participant parked still keeps its keys there until that shard takes writes.

**Test.** The story `settling_while_parked`.
