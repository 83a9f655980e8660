# A shard parks on, or promotes, a machine that has just died (open)

**Found by** a model-made reading of the project's own records. The simulation counts such seeds as "slipped past the promise", and fails none.

**How it showed.** In 11 of 100,000 seeds, before tie-breakers and standbys, a shard needed `recover` though its faults were within the promise. A new count found none in 6,240, which is too few to tell.
A directed story shows it every time. Four voters have a notice, and the leader dies just as its proposal to park on itself reaches them. Their notices are withdrawn, and a minute later the four still have no leader.

**Cause.** A machine's last answer does not show that it is alive now. Once a joint configuration is in force, an election needs a majority of its new half too.

**Fix.** None. A tie-breaker covers a shard that parks on two, and a standby must have answered within a second before an ordered promotion. Both only narrow it.

**What else was tried.** Nothing. Keeping the outgoing voters in charge until the new ones have answered again was proposed, and not built. The case of a promotion has no directed story, and the count was not made a failure.

**Cost.** The shard waits for the machine, or for `recover`.

**Test.** `TestOpenBugAShardParksOnAMachineThatHasJustDied`, which is expected to fail. It passes if the leader dies before it proposes.
