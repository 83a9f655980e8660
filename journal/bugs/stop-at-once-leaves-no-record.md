# `SIGUSR1` to all at once leaves some nodes without a stop record (open)

**Found by** a model-made test of the fixes to graceful stops.

**How it showed.** Seven nodes on a busy machine got `SIGUSR1` together and rebooted, and one did not return. Two did not resume, and 2 or 3 of 8 shards were down 85 s later, in 5 of 5 runs. `54dfc73` did so in 1 of 2.

**Cause.** Read from the logs, and not confirmed. Those two stopped about a second after the rest, with nobody left to hand over to. Their witnesses were silent by then, so they wrote no record, and logged nothing about it.

**Fix.** None yet, and nothing has been tried. The witnesses could be chosen among the peers that answered when the signal came.

**Cost.** Those shards wait for the absent machine, or need `recover --accept-data-loss`.

**Test.** `test/faults/stop_all_at_once.py`, which is expected to fail.
