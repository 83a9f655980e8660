# In an upgrade, old gateways starved new ones on shared keys

**Found by** a model-made test with no faults. With two gateways of each release on 120 keys, hundreds of the new ones' commands got `NOTAPPLIED`.

**Cause.** An old gateway's prepare may wait for a train, so a train may not wait for it. The train was refused each time, and came back with no seniority.

**Fix.** The leader says that an old gateway has the lock. That job then does as the old one does: a pipeline goes one command at a time, and a transaction commits in two phases, by age.
Its tickets can be told from an old gateway's, or new gateways would keep each other in that state after the last old one had gone.

**Test.** `test/faults/upgrades/old_gateways_starve_trains.py`: 348 failures before, and none in three runs after.
