# An empty cell that died stopped every rollout

**Found by** a model tester, on real processes.

**How it showed.** Six machines opened a cell, and were lost before they held anything. Every shard was healthy, but a node that restarted never got ready.

**Cause.** A starting node passed a silent cell only if the atlas called it vacant, which only that cell's planner can write.

**Fix.** Each status has a fingerprint of its healthy shards' hashes. A node passes a silent cell once the others' add up to every hash.

**What else was tried.** On paper, going by the count of shards in the atlas. That lags, so a dead cell could have had shards.

**Cost.** One hash or two for each shard in a status. A planner of 0.8 sends no fingerprint, so a node then waits as before.

**Test.** `TestASilentCellIsPassedOnlyIfTheOthersHaveEveryHash`, and `test/faults/operating/empty_cell_blocks_rollouts.py`.
