# Machines that miss the tie of two cells' clocks lose a shard (open)

**Found by** a model-made test of [those ties](founded-cells-do-not-help.md), in the simulation.

**How it showed.** A founded cell whose time trailed got notice. Of the other cell, only the planner heard of the tie. In one seed of four, a shard's five learners were not promoted by the deadline.

**Cause.** Not traced. A node waits for a tie that it has missed, and that may hold up its copies.

**Fix.** None was tried.

**Test.** `TestOpenBugMachinesThatMissATieLoseAShard`.
