# A second graceful reboot left a parked shard to `recover`

**Found by** a model-made test of the core under faults.

**How it showed.** A parked shard's only voter was rebooted gracefully twice, while one witness was away. 80 s after all were back the shard had no leader, and the node had logged that its disk had been started before.
In the simulation no witness needed to be away: a second reboot within a second of the start was enough.

**Cause.** A stop record is claimed under the run's lineage, which a reboot ends. While a claim was open, `Stop` stored nothing (`node/restart.go`). The next boot claimed the same record under a new lineage, and the witnesses that had granted the first claim refused it.

**Fix.** A stop hands an open claim on: the record names the claimant. The successor finishes that claim, and then claims the next number in its own name, so that two starts of that disk still compete.
The mark in memory stays, under a new lineage. Otherwise an image from before the second stop could finish the first claim beside one from after it. Witnesses do nothing new.

**What else was tried.** Storing only the claimant lets two starts resume, and so does keeping the mark's lineage. Both were planted, and the test below fails on each.
Erasing the mark, as a plain stop does, was not built: replicas that had been admitted meanwhile would depend on witnesses that may be gone for good.

**Cost.** One more round with the witnesses after such a stop. Earlier releases refuse the record, so it is written only from cluster format 5.
The record vouches for what the first stop did. A replica that was admitted anew while the claim was open has only the mark, and is doubtful after a reboot, as before.

**Test.** `TestAClaimOutlastsRestarts`, `TestAClaimOutlastsARebootAtAnyMoment`, `TestOnlyOneSuccessorTakesOverAClaim` and `test/faults/stops/reboot_twice_parked.py`.
