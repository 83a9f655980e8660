# A machine that missed one order was shunned for ever

**Found by** seed 31400022255 at `e31ddf73`.

**How it showed.** A shard kept one voter in another cell for over five minutes, though its home had a machine in that very pool.

**Cause.** That machine had joined half a second before the planner ordered a copy to it, and the order came to nothing. The planner then prefers any other machine, until the shard's configuration or leader changes.
The only other would have crowded a zone, so it was chosen and rejected five times a second. Nothing changed, so nothing was forgotten.

**Fix.** When a shard finds no step without the unreached machines, it forgets them, and tries them again after its usual pause. That replaces a special case which did the same for a fifth copy that waits for a zone.

**A wrong guess.** I expected the same in one cell, for a shard that leaves a crowded zone. Three tests on the planner's model passed without the fix. Moves to a team's seat do not heed the list, which may be why.

**Test.** `TestAMachineThatMissedAnOrderIsNotShunnedForEver` fails without the fix in four deals of four. So does `TestAShardTriesAnUnreachedMachineAgainBeforeItWaitsForAZone`, now that its special case is gone.
