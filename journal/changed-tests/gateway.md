# Tests of the gateway and router that changed

| Old | New | Why it is as strict |
|---|---|---|
| `TestBeforeTheUpgradeCommandsAcrossTagsAreSplitOrRefused`, `TestNoCommandFailsWhileNodesLearnOfTheFormat`, the end of the client's test of keys of any tags | Gone | They drove clusters below format 3, which a gateway no longer serves |
| `wide_transactions_collapse.py` gave `--split-mset` | It gives no flag | The flag did nothing from format 3 on, which the check waits for |
| The router's plain model ran with no window, since it named no format | It opens the window itself | The same calls are in flight, and the assertions are unchanged |
| `lib.Client`, the audit's `dial`, the client of `scenarios`, the loads of `history.py` and `cross_history.py`, `spotkv bench` and the scenarios' traffic gave no name, or `unordered` | They add `impatient` | Their lone reads are then refused exactly as before. Otherwise a refusal that they count would become a wait |
| `TestFailuresSayWhatMayHaveHappened` | Its connection is `impatient` | The same |
| `phpredis_hides_errors.py` saved two keys, and wanted a scan to find three or more | It wants exactly two | The old one failed in its own control, with no fault. `ce999f9` fails the new one too |
| `TestOpenBugAReadFailsInALongOutage` | `TestALoneReadOutlastsAnOutageOrOverload` | It is the plain form, for ten kinds of read |
| Nine tests of `blind_linux_test.go`, which reached into a session whose reader was never started | `redis/conn/blind_test.go` | The same stories and assertions, on a model socket and exact time. The flush is a case of the test of waiting for room, and the backlog that holds writes back is part of the test of a client's sign. Its two tests from outside moved unchanged to `longpipeline_linux_test.go` |
| Three tests of `flow`, `TestABannedConnectionsPausesSurviveReadingAhead`, and the check that every command has a handler | The same, in `redis/conn` | They moved with their code. The one on full packets is given its arrivals, and `TestAGapAfterFullPacketsIsTheNetworks` now checks that the meter makes those |
| `TestSlowlog` slept between two entries | It does not | The log no longer drops the second |
| `TestAWorkersWriteDoesNotOutlastAPauseOfItsGateway` | `TestAWorkersWriteDoesNotLandJustAfterAPauseOfItsGateway` | Only the name changed. A live client's write now lands later, which a new test checks along with lost closes |
| `paused_gateway_lands_old_writes.py` read its keys after 8 s | `AFTER` can make that longer | The default is the same |
| In the connections' simulation, the model shards' errands raced on goroutines, so `TestASeedRepeats` failed now and then | They are events of the simulation | The same errands run at the same instants, in a fixed order. Six loops of the failing seed each diverged within 75 runs before. Three loops of 50 s did not afterwards |
