# A machine that waited for its cell blamed its seeds, and never joined if they went

**Found by** a model-made review, in seed 9100002995 of the simulation.

**How it showed.** A new machine was kept waiting for its cell. Its seeds were removed meanwhile, and it never joined. While it waited, it advised `spotkv init`.

**Cause.** A seed that held a machine back, or referred it to a planner, sent it no answer.

**Fix.** The seed answers with a few machines of its cell. The new machine says that it waits for its cell, and asks those if its seeds fall silent. Earlier releases ignore that answer. Nothing else was tried.

**Cost.** One small message for each repeated question. The wait still begins anew at each node that is asked.

**Test.** `TestAMachineThatWaitsForItsCellSaysSoAndOutlivesItsSeeds`. It was not played on real processes.
