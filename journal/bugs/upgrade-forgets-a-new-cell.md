# An upgrade ended before a new cell's nodes had their turn

**Found by** a model tester, on real processes.

**How it showed.** A cluster of 0.8 had a full cell, and three machines that had begun a second. Once the first was upgraded, the format rose, and the three exited. A notice for the first cell then lost every shard.

**Cause.** The format passed over every vacant cell, since one may have no machine left. That could not show before format 7, as cells were added only at format 6.

**Fix.** A vacant cell holds the format back for as long as it answers.

**Cost.** None. One that is cut off for ten seconds just then is still passed over.

**Test.** `TestTheFormatWaitsForAVacantCellThatAnswers`, and `upgrade_forgets_a_new_cell.py`.
