# A parked shard refused reads of a key that had once got `UNKNOWN`

**Found by** a model-made test of the documented limits.

**How it showed.** A write got `UNKNOWN`, its shard healed, and half a minute later it parked. That gateway then refused to read the key, though a new one did.

**Cause.** A read waits for a saved fence, which was made only when a read needed it. A parked shard saves nothing.

**Fix.** For a minute after an `UNKNOWN`, the router tries twice a second to save the fence (`router/eager.go`).

**What else was tried.** Starting the fence's usual empty write at once. That waits in the shard's lane, so other writes queued behind it where they would have been refused at once (`TestOutageAndReturn`).

**Cost.** Up to 120 empty writes for a shard. A shard that takes no write in that minute and then is parked still refuses the read: ending that needs its sealing entry to carry the time.

**Test.** `TestAFenceIsSavedBeforeItsShardParks`, `TestAParkedShardIsNotPolledForAFenceForLong`; `test/faults/parked_fenced_read.py`.
`unknown_then_parked.py` shows what is left, and is expected to fail.
