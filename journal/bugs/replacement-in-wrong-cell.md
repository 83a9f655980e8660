# A prompt replacement joined the wrong cell

**Found by.** A model-made test of consensus and membership.

**How it showed.** Two cells had one machine of each of five pools. One died, and its replacement was started at once and joined the other cell. Half of the shards stayed on four voters (test/faults/replacement_in_wrong_cell.py).

**Cause.** The cell is drawn once, at the join, from an atlas that still counted the dead machine. Even a cell that was known to lack the pool was only likely to be drawn.

**Fix.** A cell that is short of pools and lacks a newcomer's comes before all that have enough, and its row is written at once. If some cell has only five pools and one machine of the newcomer's, the newcomer waits until a death would have reached the atlas, or until one has.

**What else was tried.** Nothing.

**Cost.** In a cluster of several such small cells, a machine that replaces none joins 12 s later.

**Test.** `TestAPromptReplacementJoinsTheCellThatNeedsIt` in `internal/core/node`.
