# Some patient commands got errors in an outage

**Found by** two model testers, on real processes.

**How it showed.** On a connection named `patient`, a write with its own token and a script with no `KEYS` got `UNKNOWN` after 2.5 s. `SCRIPT EXISTS` got `NOTAPPLIED`, which ended RQ's scheduler. `CONFIG SET` failed too.

**Cause.** Only a hidden token let a write be tried again, and those writes had none. The others turned the router's error into a reply's text, which passed for final.

**Fix.** A write is tried again with a token of either kind. A script without keys gets a hidden one from format 9. Jobs return the router's own error. [The decision](../a-stall-costs-no-job.md#tokens) has each case, and what is left.

**Cost.** A patient write with its own token ends its batch.

**Test.** `TestEveryPatientCommandOutlastsAnOutage`, `TestAWriteIsNotRepeatedAfterItsClientsTokenHasExpired` and `TestAScriptWithoutKeysGetsNoTokenThatOlderNodesRefuse`.
The scripts are `patient_commands_get_errors`, `patient_commands_fail_in_an_outage` and `rq_scheduler_dies_in_a_stall`.
