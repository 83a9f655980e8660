# Brief blips a minute apart emptied a sound machine

**Found by** a model-made test of the third release on real processes, beside [the flapping machine](flapping-machine.md). A model-made review of that fix found this part still there.

**How it showed.** In the simulation, the fifth blip of 3 s took all of its replicas.

**Cause.** Each relapse doubles the time for which a machine stays slow. Once that outlasted the calm between two blips, they counted as one trouble of over a minute.

**Fix.** The minute starts again after a calm of 10 s, which is what clears a machine the first time.

**What else was tried.** Nothing else was built. Adding up only the troubled time would empty the machine too, only later.

**Cost.** A machine whose troubles each last under a minute keeps its replicas. It still leads nothing and is passed over.

**Test.** `TestBlipsAMinuteApartCostAMachineNoReplica`, which fails without the fix.
