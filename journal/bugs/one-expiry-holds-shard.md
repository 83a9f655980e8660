# A long script that outlasted one key held up short requests of other tags

**Found by** a model-made test of the fixes to replication. It came with the fix of [expiring-fields-starve](expiring-fields-starve.md), and was never released.

**How it showed.** One client took a lease of 40 ms and ran a script of 0.15 s that looked at it. Short locks and scripts that read `TIME`, on other tags, spent about 7 s of 15 in calls of over 50 ms (`test/faults/commands/long_script_holds_shard.py`).

**Cause.** A large job held the log's time after its first loss to an expiry. A single expiry never starves a job, since its second run finds the key gone.

**Fix.** No first loss holds the time, as was already so for light jobs.

**What else was tried.** Nothing.

**Cost.** A large job whose keys keep expiring runs three times instead of twice, and its third run still holds those requests.

**Test.** The story `job_that_loses_to_one_expiry`.
