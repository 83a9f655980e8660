# `recover` wiped an added cell that only the operator could not reach

**Found by** a model tester, on real processes.

**How it showed.** It exited with 0, and 91 of 200 keys were gone. Of a dead cell it fenced only eight machines.

**Cause.** Once a cell is added, all are recovered as one, so the refusal of a cell in which nothing answers never applied.

**Fix.** Each planner tells the command which cells it does not hear, with all their machines and names. No shard is rebuilt while a cell in which nothing answers is not silent to every planner, unless it is vacant.

**What failed.** The first form always refused until a new node had joined that cell. `d8_no_help_from_another_cell.py` showed that this holds up shards whose last copies have been handed to another cell.

**Cost.** After a cell's death, `recover` waits about ten seconds for that, and about twenty before it refuses. Beside a planner of 0.8 it needs a new node in that cell.

**Test.** `TestRecoverRefusesAnAddedCellOfWhichNothingAnswers`, `TestRecoverSwitchesOffAllOfAnAddedCellThatNoPlannerHears` and `test/faults/recover/recover_wipes_unreachable_cell.py`.
