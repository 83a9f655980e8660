# A wrong --advertise blinded the status, which advised recover

**Found by.** A model-made test of founding, recovery and the status.

**How it showed.** An on-demand machine joined with an address that nobody could dial, and became the planner. The status had 32 of 32 shards unavailable and advised `recover`, while no write failed (test/faults/network/unreachable_planner.py).

**Cause.** Nodes answer it on the connections that it opened, but commands had to dial it.

**Fix.** After a second without the planner's answer, any node of the cell fetches the status for the command, which then names the planner and its address. `recover` is not advised for a cell whose other machines answer, nor for a shard that lacks only sound disks.
A `drain` that gets no answer goes through other machines of the cell, and takes the planner's word that it has arrived (`drain_wrong_advertise.py`).
That also serves a machine whose disk hangs, which obeyed but answered only once it had stored the order (`drain_hung_disk.py`).
A later fix does the same for `locate`, `standbys` and backups, which failed: after a second their question also goes through another machine, and the planner answers that way (`node/relay.go`).

**What else was tried.** Nothing.

**Cost.** Such a status takes a second. So does each of the other questions, which need a planner and one other machine of a release after `54dfc73`. The machine is still used.
Such a drain begins 3 s later, and to pass it on takes nodes of this release.

**Test.** `TestTheStatusComesByAnotherMachineIfThePlannerCannotBeReached` and `TestNoRecoveryIsAdvisedForACellThatOnlyLacksItsPlanner` in `internal/ops/admin`; `TestANodeFetchesTheStatusForOneWhoCannotReachThePlanner` in `internal/core/node`; `TestNoRecoveryIsAdvisedForDisksThatAreFullOrHung` in `internal/core/planner`.
`TestAMachineThatDoesNotAnswerIsDrainedThroughOthers` and `TestAnyMachinePassesOnADrain` are of the drain. The other questions have `TestAPlannerThatCannotBeReachedIsAskedThroughAnotherMachine`, `TestAnOperatorsQuestionsToThePlannerGoThroughAnotherMachineAndBack` and `test/faults/operating/locate_wrong_advertise.py`.
