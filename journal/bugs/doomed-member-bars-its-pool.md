# A doomed member kept a lasting machine out of its pool

**Found by** a model tester, on real processes. Release 0.8 has it too.

**How it showed.** All ten machines saw one deadline up to 0.5 s apart, and a replacement joined one of their pools. Up to 7 of 100 shards were never given to it, and needed `recover --accept-data-loss`.

**Cause.** A shard has one member in a pool, and each exception was a rule of its own: failing voters, lapsed standbys, and retired voters while no copy was safe.
A learner that caught up just as its own notice came was none of these, and was kept as a source. A table of every kind of doomed member showed four more gaps:
a retired voter once one copy was safe or under way, a learner that leaves later, the voter that this replaces, and a standby while a doomed machine elsewhere could take the copy.

**Why the simulation missed it.** The bound does fail such a run, but sieges hardly make one. Their notices come at one instant or 20 s apart, and all but one script spare a whole pool.

**Fix.** While a shard has under three safe copies, every departing member lends its pool to a machine that outlasts it (`planner/lending.go`). The pools of those that still help are tried last.

**Cost.** None is known.

**Test.** `TestNoDoomedMemberBarsItsPool`, of whose 30 cases 19 failed. `TestADoomedLearnerGivesUpItsPool`, which the bound judges, and its plant. The check `doomed_copy_bars_the_last_pool`.
