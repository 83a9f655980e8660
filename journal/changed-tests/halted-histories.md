# Tests of former selves, now that copies never elect

[The reasons](../copies-never-elect.md) are the author's. This is a second reading, by a model that did not write the change.

| Test | Change | Verdict |
|---|---|---|
| The stories of former selves in `revivals_test.go`, and `former_self_wins.py` | A former self had to be deleted with no operator. Now its shard may halt, until the test stops the reverted machines | **Looser on service**, as the new term is. Stricter on data: a counter must not roll back, and no true replica may be lost |
| `TestACopyOfAWholeCellGivesWayOnContact` and the open bugs of `openimages_test.go` | Their copies have seals now | Right for copies. At first nothing played clones without one, and those rolled values back on real processes. `meetClones` plays them again |
| `TestOpenBugClonesThatNothingTellsApartBeatStartingOriginalsWithFewWrites` | New | It is a loss with a copy left, so it must stay a known issue, and cannot be a term |
| `TestMachinesThatMissManyRevivalsCatchUp` | Half a second between crashes, not two | Needed, or no revival would be listed |
| Four open bugs of stops that became `TestTerm…` | They now require the wait | The same stories. Each wait was there in 0.9 |
