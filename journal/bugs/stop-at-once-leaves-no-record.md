# `SIGUSR1` to all at once left some nodes without a stop record

**Found by** a model-made test of the fixes to graceful stops.

**How it showed.** Seven nodes on a busy machine got `SIGUSR1` together and rebooted, and one did not return. Two did not resume, and 2 or 3 of 8 shards were down 85 s later, in 5 of 5 runs. `54dfc73` did so in 1 of 2.

**Cause.** A node chose its witnesses among the machines that answered as it stopped. Five stopped after 250 ms. Two had leads that nobody was left to take, and stopped 2 s later. The others were silent by then, so they wrote no record.

**Fix.** If every machine that still answers has been told to restart too, those that announced a restart and have fallen silent since this node's signal count as witnesses (`stoppedAlongside` in `node/restart.go`).
The last node then writes the record that it would have written with the first. Who the witnesses are bears on no promise: a claim needs the same number of their grants.

**What else was tried.** Counting those machines whether or not others carry on. Two of five were then stopped just after two others, and named those as witnesses. When only they came back, the shard had no leader, in 2 of 3 runs of `test/faults/copies/images_of_a_graceful_stop.py`.

**Cost.** The last nodes give up their marks as the rest do. So after such a stop without a reboot, they too wait for their witnesses.
A node whose signal comes after it has found the others silent has been [stopped in turn](clean-stop-then-loss.md).

**Test.** `TestTheLastNodeToStopHasWitnesses`, and `test/faults/stops/stop_all_at_once.py`.
