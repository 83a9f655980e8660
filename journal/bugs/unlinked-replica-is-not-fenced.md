# A cut-over passed over a replica whose link was down

**Found by** a model tester, on real processes. Release 0.8 has it too.

**How it showed.** A replica restarted on an empty disk, and had not reached its master at the cut-over, which exited with 0. It synced later, Sentinel promoted it, and it confirmed writes that the cluster never got.

**Cause.** Only servers with the master's history were fenced. Any other that answered passed every check.

**Fix.** A known server that points to the master is fenced too. One that points to a server which does not answer may be anybody's replica, so it is not changed, and stops the cut-over until it is named in `--retired`.

**Cost.** That refusal.

**Test.** `TestAReplicaThatHasLostItsLinkIsFencedOrStopsACutOver`, which failed before, and `test/faults/imports/cut_over_skips_an_unlinked_replica.py`.
