# An order across cells applied again at each repeat

**Found by** a model tester, on real processes, with no fault. Release 0.8 does the same.

**How it showed.** Two founded cells' running times were an hour apart. A script or `MULTI` with a token had its first key in the one that was ahead, and its last in the other. All 12 applied again when they were repeated.

**Cause.** The token is kept at the first tag, but looked for at all. Its expiry was reckoned by the time of the last shard that was looked at, so it was stored expired, or for too long.

**Fix.** It goes by the time of its own shard (`command/once.go`). The other commands that set a lifetime were read: they reckon it at their only key.

**Cost.** None.

**Test.** `TestATokenAcrossCellsLastsByItsOwnShardsTime` failed before. `test/faults/clocks/token_takes_another_cells_time.py`.
