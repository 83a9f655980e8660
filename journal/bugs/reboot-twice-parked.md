# A second graceful reboot leaves a parked shard to `recover` (open)

**Found by** a model-made test of the core under faults.

**How it showed.** A parked shard's only voter was rebooted gracefully twice, while one witness was away. 80 s after all were back the shard had no leader, and the node had logged that its disk had been started before.

**Cause.** A stop record is claimed under the run's lineage, which a reboot ends. While a claim is open, `Stop` stores nothing (`node/restart.go`). The next boot claims the same record under a new lineage, and the witnesses that granted the first claim refuse it.

**Fix.** None yet.

**What else was tried.** Nothing was run. Storing the claimant is not enough: two starts of that disk would both be granted. The second stop needs a record of its own, which counts only once the first claim is granted too, and which earlier releases do not take for a plain one.

**Cost.** The shard needs `recover --accept-data-loss`, though its voter has every write.

**Test.** `test/faults/reboot_twice_parked.py`, which is expected to fail.
