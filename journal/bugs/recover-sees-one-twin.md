# recover beside twins took the short log

**Found by.** A model-made test of the documented limits.

**How it showed.** Two processes ran as one survivor, and only one had a confirmed write. `recover` rebuilt the shard from whichever it reached, or exited 0 with the shard still down (test/faults/recover/recover_sees_one_twin.py).

**Cause.** The command had one address for each node, and did not know of the other process.

**Fix.** Each twin remembers the other's address and gives it with its inspection. `recover` inspects both, rebuilds nothing, and says which one to stop (`admin/twins.go`). The script then held in 12 of 12 rounds.

That left twins that had not met. In 60 simulated runs the later one heard of the other only 3 to 7 s after it started, and with no other survivor they never meet (test/faults/recover/recover_beside_new_twin.py).
So each node now also gives the last other address at which it has seen any node, itself included (`roster/twin.go`). A twin has its original's from its own disk, from its first step on.
`recover` asks there, and takes an answer with another boot for a twin's. One process that answers at two addresses is none.

A model-made attempt to break that restarted the twin once, and lost the write again: its first run had stored its own address over the original's. A node now stores its last other address too,
as one more record of itself in its table of machines. Earlier releases ignore that record, where a new field would have needed a new format.

**What else was tried.** Having `recover` wait while a survivor is young was not built: it delays every recovery after a restart, and does nothing for twins that never meet.

**Cost.** The operator stops a twin and runs the command again. Where a survivor has moved, a recovery waits 3 s more for its old address, also long afterwards.
It cannot find a process at an address that no survivor remembers, as after a twin has moved twice, nor one that does not answer. The plan then warns that a write could be missing.

**Test.** `TestRecoverWaitsUntilATwinIsStopped` and `TestAnotherAddressIsATwinOnlyWithAnotherProcess` in `internal/ops/admin`, `TestRecoveryTakesTheTwinWithTheLongerLog`, `TestRecoveryFindsATwinThatHasJustStarted`, `TestANodeRemembersItsLastOtherAddressThroughARestart`, and both scripts.
