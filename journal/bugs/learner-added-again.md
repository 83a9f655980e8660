# A learner that had its copy was dropped and added again (open)

**Found by** the simulation: seed 675, at `3913ea9` and since.

**How it showed.** "A busy shard was copied again". No answer was wrong.

**Cause.** The learner was to replace a voter that had no notice. Just as it had its copy another voter got one, and the learner was dropped, and added again on the same machine for that voter.

**Fix.** None. The planner drops it because the leader would give it the place of the voter that it names, so both must change.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestOpenBugANoticeBeginsARoutineCopyAgain`, and the check of every seed.
