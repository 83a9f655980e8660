# `recover` wiped an added cell that only the operator could not reach

**Found by** a model tester, on real processes.

**How it showed.** It exited with 0, and 91 of 200 keys were gone. Of a dead cell it fenced only eight machines.

**Cause.** Once a cell is added, all are recovered as one, so the refusal of a cell in which nothing answers never applied.

**Fix.** No shard is rebuilt while any cell that is not vacant has no machine that answers. A newcomer there lists all the old machines, and hears those that run.

**Cost.** Other cells' shards wait too, until a new node has joined the dead cell.

**Test.** `TestRecoverRefusesAnAddedCellOfWhichNothingAnswers`, and `test/faults/recover_wipes_unreachable_cell.py`.
