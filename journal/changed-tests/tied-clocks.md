# Tests of cells with different times

Cells now [tie their clocks](../bugs/founded-cells-do-not-help.md), so the time on a trailing cell's frames leaps, and no lifetime does.

| Test | Change | Why |
|---|---|---|
| `TestCellsWithDifferentTimesKeepEachOthersLastCopies` | Four of the doomed cell's six machines are destroyed first. It reads sessions on both sides of their end, in place of the time on frames | Shards with a majority now need no recovery |
| `TestNewcomersBringNoOtherCellsTime`, `TestOpenBugARescueJoinsTimesThatAreNear` | They read sessions too, to within 150 ms, with either cell trailing | The frames' time stood for lifetimes |
| These, and the former open test of service | Random traffic stops before the rescue | The sessions' ends are timed |
| `node/owntime_test.go`, and three plants | Replaced by `cluster/ties_test.go`, and three plants | Their rule is gone |
| `cluster/clock_test.go`, `latestart_test.go`, and the plant "a time that one peer moves" | `Reckon` is also told how many machines are in touch, which is the whole cell | [A majority](../bugs/lifetimes-end-early.md) now moves the time |
| The set-up `partTimes` | Its outage is longer by the most that a wall clock is off | On one seed the cell trailed by 59.947 s of the minute that the set-up demands |
