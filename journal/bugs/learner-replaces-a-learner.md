# A shard stayed on three voters beside learners that had caught up

**Found by** a sweep of the simulation: seed 17995135942679 at `45dd15d0`.

**How it showed.** For two minutes the leader logged "configuration not proposed", and the status said that it could not save writes yet.

**Cause.** One learner had been ordered to replace a voter that was then demoted for its deadline, and outlived it. One step promoted that member again, and retired it for the learner. Such a step is refused, and the leader chose the same each time.

**Fix.** A member that a step promotes is replaced only in the next. That held before only within a pool.

**Cost.** None.

**Test.** `TestEveryStepThatALeaderChoosesIsAllowed` draws 200,000 configurations, and failed before. It found no other refused step.
