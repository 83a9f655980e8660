# A prompt replacement joined the wrong cell

**Found by.** A model-made test of consensus and membership.

**How it showed.** Two cells had one machine of each of five pools. One died, and its replacement was started at once and joined the other cell. Half of the shards stayed on four voters (test/faults/placement/replacement_in_wrong_cell.py).

**Cause.** The cell is drawn once, at the join, from an atlas that still counted the dead machine. Even a cell that was known to lack the pool was only likely to be drawn.

**Fix.** A cell that is short of pools and lacks a newcomer's comes before all that have enough, and its row is written at once. If some cell has only five pools and one machine of the newcomer's, the newcomer waits until a death would have reached the atlas, or until one has.

**What else was tried.** Going by the atlas alone. A model-made test of that fix replaced a whole pool, and both newcomers filled the same gap (test/faults/placement/pool_replaced_in_one_cell.py). A seed now counts for 12 s each machine that it has sent to a cell without its pool.
Seeds do not tell each other, so newcomers that asked different ones still met. Seeds now refer a machine that may fill a gap to one node, the planner of the first cell that answers.

**Cost.** In a cluster of several such small cells, a machine that replaces none joins 12 s later. Referring waits for cluster format 4. A seed that is still asked after 18 s chooses by itself, and a new planner starts its count afresh.

**Test.** `TestAPromptReplacementJoinsTheCellThatNeedsIt`, `TestTheReplacementsOfAPoolJoinDifferentCells` and `TestASeedChoosesTheCellItselfIfItsReferralsGoUnanswered` in `internal/core/node`.
