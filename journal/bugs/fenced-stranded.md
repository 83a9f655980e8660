# A fenced machine whose seed was dead never joined again

**Found by.** A model-made test of founding, recovery and the status.

**How it showed.** It heard of its fence from its cell, set its data aside, and then ran unjoined (test/faults/recover/fenced_stranded.py).

**Cause.** Its table of machines went aside with the data, and its only seed was among the lost.

**Fix.** A node that is fenced, or gives way to a twin, hands up to 16 addresses of its cell, and 16 of other cells, to its next life as further seeds.

**What else was tried.** Passing on only machines that it had heard from. One that learned of its fence from another fenced machine had heard no other, and the script still failed. Then only its own cell's addresses: a model-made test of that fix recovered a whole lost cell, whose machines then had nobody to ask (test/faults/recover/fenced_cell_stranded.py).

**Cost.** None. A node whose disk is found damaged still has only its `--seed`.

**Test.** `TestAFencedNodeLeavesItsNextLifeAWayToTheCluster` and `TestANodeOfAFencedCellLeavesItsNextLifeAWayToAnother` in `internal/core/node`.
