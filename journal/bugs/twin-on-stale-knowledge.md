# A twin gave way on stale knowledge, and late messages stalled transfers

**Found by** sweeps of the simulation, and a model-made review of leadership transfer.

**How it showed.** A process set its data aside for a twin that had died, or while its shard needed it, and the shard then needed `recover`. Transfers stalled writes for 300 to 635 ms.

**Cause.** An outbid process hears almost nothing, and decided by what it had heard before. A late order to campaign deposed a leader that had gone back to its writes, a candidate's timer restarted an election that it was winning,
and a promoted standby refused the lead.

**Fix.** A process pings its twin and the cell, and gives way only on their answers: see [one-voice](../one-voice.md#giving-way-on-stale-knowledge). A successor's acceptance lapses, the timer starts anew with the request for votes,
and the leader judges a follower's role.

**What else was tried.** The options for twins are in that entry.

**Cost.** A twin takes about a second longer to decide.

**Test.** `TestANodeDoesNotGiveWayToATwinThatHasDied` and `TestAVoterAsksTheOthersBeforeItGivesWayToItsTwin` fail if a process gives way unasked. `test/mutants` plants each of the three stalls, and names the test that catches it.
