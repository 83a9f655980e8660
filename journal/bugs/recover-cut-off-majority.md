# After `recover`, a majority that was only cut off confirms writes that vanish (a term)

**Found by** a model-made test of the documented limits.

**How it showed.** Three of a shard's voters and a gateway were cut off from seven other nodes, and `recover` was run on the larger side. All 40 writes that were confirmed after it had ended were gone once the cut healed, and the status said healthy.

**Cause.** A leader needs only its own voters, and nothing can tell those of the recovery.

**Fix.** None for a clean cut. Take three runs: the seven die, the three die, or the two sides are cut apart. The three get the same messages in the first and the third, and in the first [they must serve](dead-count-as-clocks.md).
The seven and the command get the same in the second and the third, and in the second `recover` must succeed. So in the third both serve, unless one of those two promises is given up.

What can be known is used. `recover` refuses a machine that any survivor still hears (`admin/evidence.go`), which covers an operator who alone is cut off from it. A node that hears of its fence while it leads
logs that its writes since are lost. They stay in the fenced machines' `replicas.aside`, until such a machine next sets tables aside.

**What else was tried.** A lease: a node took no write while it heard no more than half of its cell. The script then passed, with no write confirmed, also from 75 s after the recovery.
But its control, in which nobody runs `recover`, confirmed none of 8 writes either, on a shard with a leader and three voters in three pools. Every cell that lost half its machines would stop so. The lease also does nothing for an operator on the smaller side.

**From outside.** `recover --fence-command` runs the operator's command for each machine that it gives up, once the plan is accepted and before anything changes, and stops if one fails. Without it, the plan names the machines that it takes to be off.
A machine is passed over, and named, if one that answers has its name or address: the command would switch off a survivor. Calling each cloud's API ourselves was not built, since it needs credentials and a name for each instance that nodes do not have.

**Cost.** The operator must give that command, or make sure that the machines are off.

**Test.** `test/faults/recover/recover_cut_off_majority.py`, which shows the term. `recover_switches_off.py` plays it with the command, and passes. `TestRecoverGoesByWhatTheOnlySurvivorHasHeard` in `internal/ops/admin`, and `TestALeaderThatHearsOfItsFenceSaysWhereItsWritesAre` in `internal/core/node`.
