# Scripts across tags

No check of `test/faults` was changed. The first five are in `internal/redis/txn`.

| Old | New | Why it is as strict |
|---|---|---|
| `TestOpenBugScatteredStepsTakeARoundEach` skipped itself | `TestScatteredStepsInLargeCollectionsTakeFewRounds` | Ten times the steps in 6 calls, where it wished for 100 |
| `TestAScriptMayReadManyKeysThatItHasNotDeclared` wanted the error for 128 fetches from 286 large keys of one tag | Those must now be served. The error is wanted from a chain of 300 keys of different tags | The limit is still checked, now on both sides |
| `TestSmallCollectionsThatComeWithTheirKeys…` allowed 17 runs before the refusal | It allows the bytes of 17 full images | Runs now go to many shards at once, most with next to no image |
| `TestOnlyTheRowsThatAreUsedTravel` wanted the error for 12 MiB from a `RENAME` of 50 MB | It wants an error that names a limit | At the key's shard the limit on rows written comes first. Both keys must still be unchanged |
| `TestAReadNoticesAKeyThatCameAndWent` moved its value by `RENAME`, within a hook on reads | By a `MULTI` of `DEL` and `SET` | The same two changes. `RENAME` now begins with reads, which would enter the hook again |
| `TestALightRunGivesUp` wanted a long source to need the full limits always | Only until it is compiled | Every other script is now tried before and after it is compiled |
| `TestAWaitBehindOtherCommandsIsMeasured` had a `GET` wait for 50 scripts in turn | It waits for their one slow batch, and a `COPY` | The same wait must show in the same places |
