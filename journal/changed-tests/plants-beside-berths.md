# Three planted bugs and a recovery's answer, after the fixes to rescues

| What | Change | Why |
|---|---|---|
| Plant "a guest's notice is not heard" | Caught by a new form of its story, without tidings. The old form stays | Tidings now tell the planner of those notices too |
| Plant "a shard leaves its anchor behind" | The same test must print "a shard keeps a learner" | The shard now takes its anchor back, so the bug shows as moves without end |
| Plant "writes wait for a new copy only once it has caught up" | The edit leaves such a copy out of the survivors | The old edit now refuses writes, which loses none |
| `TestARecoveryMakesAChildInThePlaceOfAHollowOne` | Expects the key from before the split, and no longer an empty shard | A hollow replica keeps its rows |
