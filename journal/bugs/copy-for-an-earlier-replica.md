# A rescue waited behind a copy that could never be installed

**Found by** the simulation's bound on needless parking, in a siege.

**How it showed.** A machine was fetching a shard for a replica that had been removed. It was then made a learner for a rescue, but went on with the old copy for 10 s, threw it away and began again. The shard parked.

**Cause.** A new order took over the queued fetch and left its transfer running. That snapshot's configuration lacks the new replica, so the install refuses it.

**Fix.** An order for another replica stops the transfer (`node/fetch.go`).

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestALearnerThatIsAddedAgainDoesNotWaitForTheOldCopy`.
