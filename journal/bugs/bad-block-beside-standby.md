# A bad block deleted a voter while its standby idled

**Found by** a model-made test of the third release on real processes.

**How it showed.** A pool and one machine that were lost during the copy took the majority (`test/faults/damage/bad_block_then_pool.py`).

**Cause.** The rule for damaged replicas was older than standbys.

**Fix.** A voter that must be deleted first changes places with the standby. [A later fix](bad-block-everywhere.md) mends it in place where there is room.

**What else was tried.** See [bad-blocks.md](../bad-blocks.md#beside-a-standby).

**Cost.** The leader does not look at the spread, which the planner mends afterwards.

**Test.** The stories `bad_block_beside_a_standby` and `bad_block_beside_an_unfinished_standby`. Both fail without the swap.
