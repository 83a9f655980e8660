# Tests that changed with the fixes to rescues

| What | Change | Why |
|---|---|---|
| Plant "a guest's notice is not heard" | Caught by a new form of its story, without tidings. The old form stays | Tidings now tell the planner of those notices too |
| Plant "a shard leaves its anchor behind" | The same test must print "a shard keeps a learner" | The shard now takes its anchor back, so the bug shows as moves without end |
| Plant "writes wait for a new copy only once it has caught up" | The edit leaves such a copy out of the survivors | The old edit now refuses writes, which loses none |
| `TestARecoveryMakesAChildInThePlaceOfAHollowOne` | Expects the key from before the split, and no longer an empty shard | A hollow replica keeps its rows |
| `test/faults/transactions/parked_home_locks.py` | Founds with `--cell-machines 0`. Its faults, load and verdict are the same | Its set-up needs a parked cell, and with growth on the other cell now rescues that |
| The check in `detsim/custody.go` | Counts a notice from the step after the leader has heard it | In one fresh seed of 1,400 the leader answered, and then read its notice in the same step |
