# A recovered shard never got its third voter

**Found by** a sweep of the simulation: seed 17995226621935 at `a5f2e37d`.

**How it showed.** After `recover` the shard stayed on two voters, and saved no write. Three machines refused its copies.

**Cause.** The old voters had elected a leader before the recovery. It could commit nothing until one of them had a snapshot, so the shard counted as lost. Its replicas then took themselves for a history that had survived the recovery. The two leaders' orders for a snapshot cancelled each other on that voter.

**Fix.** A leader that has committed nothing 10 s after its election gives way to a recovery. Replicas that the recovery never knew are left alone, as before.

**What was tried.** On paper, the same rule for followers. One that fetches a snapshot in a sound history would lose its guard.

**Cost.** None is known.

**Test.** `TestALeaderThatCommitsNothingGivesWayToARecovery`, which failed before. The seed passes with the change.
