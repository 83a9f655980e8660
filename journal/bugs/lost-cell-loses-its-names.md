# `recover` had no names for a cell that was lost just after its founding

**Found by** three runs of the tools' checks side by side, at `ef87b743`.

**How it showed.** In one, the plan listed the six lost machines only by address. The command changed nothing, and asked for `--lost-are-off` though it had a `--fence-command`.

**Cause.** The founding hands out short rows: eight contacts at most, and no names. Each planner writes its whole row a few seconds later, but `init` had often ended by then. That run's logs were gone, so this is inferred: a cell that is killed right after `init` gave the same message in 3 of 3 runs, and one that is killed ten seconds later did not.

**Fix.** `init` ends only once every planner has every cell's whole row.
Whole rows in the founding's messages were not tried, since thousands of those would each carry every name.

**Cost.** `init` of several cells takes up to about six seconds longer, by the rounds of the atlas.

**Test.** `test/faults/recover/young_cell_has_no_names.py`, which failed before, and `TestAFoundingEndsOnceTheCellsKnowEachOthersMachines`.
