# `recover` recreated a shard that a new machine held

**Found by** a model tester, on real processes. Release 0.8 has one of its two forms.

**How it showed.** While the `--fence-command` ran, new machines joined, and lost ones answered again. Their stop was a `SIGTERM`, so they handed the shard on. `recover` recreated it empty, and exited with 0. Then 182 of 400 keys read as nil, or failed with "two histories".

**Cause.** The census was taken once, before the switches. The inspection after the fence asked only the machines that had answered then.

**Fix.** It takes the census again after the fence (`admin/newcomers.go`). A new machine that answers gets the fence, and is inspected like any survivor. If a new one is silent, or cells have begun to share shards, it stops and asks to be run again.

**Cost.** A second census before shards are rebuilt. It takes a timeout if a seed is dead, and another if an unfenced machine is silent.

**Test.** `TestRecoverAsksTheMachinesThatJoinWhileTheLostAreSwitchedOff`, which failed before, and `test/faults/recover/recover_misses_machines_that_join.py`.
