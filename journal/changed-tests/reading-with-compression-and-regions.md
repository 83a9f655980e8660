# A reading of the tests that changed with compression and regions

A model that wrote none of the product read these changes.

| Test | Change | Verdict |
|---|---|---|
| The tests' S3 server | `rclone` caches directories for 1 ms, and not for none | As strict. No assertion or deadline has moved |
| The store's tests that count on a value's size | Their values are noise, and not one repeated byte | As strict. Without that they would have measured compression |
| `TestLongKeysThatDifferAtTheirEndsStayOutOfTheLayout` | The layout is compared with the table's uncompressed size | As strict: that is the size that it was compared with before |
| `TestSmallMembersShareTheirPrefix` | It names format 2, and not the newest | As strict. Compression would have passed it without shared prefixes |
| `offers_jam_the_rescue` | A new case, `thin` | The others are unchanged |
| `test/secured` | It sends a command that spotkv lacks before it looks for each metric | As strict. That metric has no series until then |
| `scenarios/changes_test.go` | Two more examples of the manual | Only additions |
| `lifted_fence_returns_at_a_restart` | Its source refuses `CLIENT TRACKING`, so the cut-over stops writes for long enough to fail over meanwhile | Its assertions are unchanged. The reader made this change, at the proposal of the cut-over's author |
| The audit's `TestShortPipelines` | Its body is shared with `TestDeepPipelines` | The reader's own. Its rooms, faults, draws and limits are unchanged |
| `history_check.py` | A `DBSIZE` that is too high by no more than the expired keys is listed as a limit, and fails nothing | The reader's own, and **weaker,** as the promise is: the count may now include expired keys, as in Redis. The lower bound, and the bound for deleted keys, stay. No run has yet shown such a count |

## A third reader's verdicts

These are by a model that wrote none of them.

| Test | Verdict |
|---|---|
| `TestShortPipelines`, which now shares its body | As strict. Its rooms, faults and rounds are the same |
| The simulation's wait for pipelines at a run's end | As strict for every pipeline that it had before. Only the new deep ones get longer, at the same two holds for each call |
| `history_check.py` | Weaker, as said above, and by no more than the expired keys |
