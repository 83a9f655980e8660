# The sweep forgot an expiry if its time stepped back

**Found by** a model's reading of the sweep, and then shown in a unit test.

**How it showed.** A search found a key expired, and the removal, a millisecond earlier by its time, found it alive. The pass then had no expiry to come, so the key would have stayed stored, and counted by `DBSIZE`.

**Cause.** A search notes only the expiries of what it keeps. A removal took any key that was alive for one that had been written since, and such a write tells of itself.

**Fix.** A removal notes the expiry of each key that it spares.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestTheSweepNotesAnExpiryThatItsTimeHasFallenBehind` in `internal/redis/command`.
