# A transfer of leadership stalled its shard in three ways

**Found by** a model-made review, which reproduced them in the simulation.

**How it showed.** Stalls of 300 to 635 ms; 220 ms more after 13 of 300 late transfers; and a joint configuration of 292 ms, not 13, in 56 of 409.

**Cause.** A late `TimeoutNow` deposed a leader that had resumed its writes. A candidate's timer restarted an election that it was winning. A promoted standby refused the lead.

**Fix.** A `TimeoutNow` expires, votes get a full round, and a standby takes the offer that promotes it.

**What else was tried.** See [recovery-order.md](../recovery-order.md#handing-over-before-a-promotion).

**Cost.** None is known.

**Test.** The stories `transfer_with_a_late_timeout_now` and `transfer_to_a_promoted_standby`, and `TestVotesGetTheirFullTimeHoweverLateThePreVotesCame`. `TestScriptedMutants` plants each bug.
