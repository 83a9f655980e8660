# The simulation's check of reach omitted a documented exception

**Found by** a model-made sweep of fresh seeds of the simulation.

**How it showed.** Seeds 940204905 and 773011091 failed, on a product that did as `docs/protocol.md` says.

**Cause.** `withinReach` demanded service even where the only voter that reaches a majority needs the vote of a longer log.

**Fix.** `heldUpByALongerLog` excuses just that case.

**What else was tried.** Nothing else is on record.

**Cost.** None. The product is unchanged.

**Test.** `TestOnlyALongerLogExcusesAShardWithinReach`, which fails without the exception.
