# No log told of a notice, a loss or a drain

**Found by** a model-made test of the third release on real processes.

**How it showed.** `test/faults/operating/losses_unlogged.py` found none of the three.

**Cause.** The planner logged none, and a lost machine's own log goes with it.

**Fix.** The planner logs each change of a machine, and the states of its shards.

**What else was tried.** Nothing else is on record.

**Cost.** More lines, which [may be dropped](log-reader-gone.md).

**Test.** `TestTheLogTellsWhatHappenedToMachinesAndShards`, which fails without the lines on machines.
