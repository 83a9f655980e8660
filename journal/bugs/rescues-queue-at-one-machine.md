# Rescues that each take a third of the notice queue at one machine (open)

**Found by** the simulation's bound: seeds 83784 and probably 86088 at `95269250`, of 1,200 sieges.

**How it showed.** A shard parked with its copy unfinished, though another machine could have had it in time. No write was lost.

**Cause.** A machine's window takes two copies, and counts none that is less urgent. Two shards with no safe copy were sent to a machine that already had one rescue, and went before it.

**Fix.** None.

**What else was tried.** [Ranking by the queue](../horizons.md#copies-that-take-a-third-of-the-notice), which parked more shards in the model.
A milder form, which ranked by the queued rescues only among machines that are otherwise as good, parked a shard in 60 of the model's 432 waves, against 59 without it. It was not kept.
The model is a poor judge here: in the three waves that were read, one shard's copies shared a source evenly. In the simulation, 900 small sieges with mixed deadlines did not show the bug at all.
A third try had a first copy of over 4 s wait for a machine's other rescues, while it had twice the time that it needed. The test below then passed, but the model gained nothing:
20 of 120 waves with deadlines of 30 s and 2 minutes parked a shard either way, for 855 shard-seconds against 859. It also keeps a shard without a safe copy for longer, so it was not kept.

**Cost.** None.

**Test.** `TestOpenBugFirstCopiesMakeARescueLateBesideAnIdleMachine`, and the check of every siege. Seeds draw other runs as the code changes. 410 directed sieges, of 2 to 12 shards on the narrowest links that the bound allows, did not show it.
