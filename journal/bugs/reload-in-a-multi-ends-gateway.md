# A reload of the users ended a gateway with one script twice in an open MULTI

**Found by** a model tester of [the fix that caused it](work-within-limits-never-succeeds.md), on real processes. No release had it.

**How it showed.** The gateway panicked when the users file changed, and lost all its connections.

**Cause.** Queued commands are checked again after a reload. That read each by itself, and did not know the form that leaves a repeated source out.

**Fix.** `Rights.Recheck` reads the whole transaction through `Sources`, and encodes it anew. Every other reader does so too, but for `First`, and a first command is never a repeat.

**Test.** `TestAChangeOfRightsReachesEachCallOfAQueuedScript`; `test/faults/transactions/reload_in_a_multi_ends_gateway.py`.
