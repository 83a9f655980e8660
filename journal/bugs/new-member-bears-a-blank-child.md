# A child had no leader after a power loss just after its birth

**Found by** a sweep of the simulation: seed 17995262371006 at `5108876a`.

**How it showed.** Every machine lost power 16 ms after a split. All five voters of the child came back, and it needed `recover`. No write was missing.

**Cause.** One voter had joined the parent a second before, so its stored state was still the blank snapshot. Its log had its admission and the split, but no record of the child yet. At the start it bore the child by the stored state, without a vote. After a power loss a shard needs every voter.

**Fix.** The child has a vote if the log shows that the parent had one before it knew of the split's commit. One that was admitted later still bears a blank child, since it may have voted there in an earlier life.

**Cost.** None.

**Test.** `TestANewMemberBearsAChildThatVotesAfterAPowerLoss`, which failed before. The seed passes with the change.
