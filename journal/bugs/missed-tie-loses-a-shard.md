# Machines that missed another cell's call for help fetched none of its shards

**Found by** a model-made test of [the ties of clocks](founded-cells-do-not-help.md), in the simulation.

**How it showed.** A founded cell whose time trailed got notice. Of the other cell, only the planner heard of the tie. In 6 seeds of 60, a shard's five learners were not promoted by the deadline.

**Cause.** The tie had no part in it. The news that was kept from those machines also said that cells now share shards. Until a node has that, it asked about no stranger.
So it pledged to fetch the shard, knew none of the sources, and never began. Shards with a learner on the planner lived, since the others copied from there.

**Fix.** A node always asks the sender of an order to fetch about the sources that it does not know (`node/guests.go`). That also covers one that has missed an added cell. None of the 60 seeds fails now.

**Cost.** A newcomer that is ordered to fetch before it knows its cell sends a query or two more.

**Test.** `TestMachinesThatMissACallForHelpFetchItsShards`, with a planted bug, and `TestMachinesThatMissATieKeepShardsAndLifetimes`, which no longer excuses a loss. Both failed without the fix. It was not played on real processes.
