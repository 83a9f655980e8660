# One notice put three voters in a zone, and the shard was called healthy

**Found by** a model tester, with `test/faults/placement/three_in_a_zone_is_healthy.py`.

**How it showed.** An added cell had two zones, so its shards kept a voter in the old cell's third. That machine got notice, and its replacement was the third in a zone. When that zone went, 2 or 3 of 12 healthy shards lost their majority.

**Cause.** Repairs, the mending of a bad spread and the status all looked only at the cell's own machines.

**Fix.** All three also look at other cells' [berths](rescues-stop-at-the-border.md), and take one if it avoids a third voter in a zone.

A fresh seed then showed a loop: a cell of five pools dropped such a shard's standby to bring the guest home, would not crowd the zone after all, and built it again.
It is now dropped only if its place keeps the spread (`TestAShardWithAGuestForItsZonesComesToRest`).

**Cost.** Such a shard keeps a voter in another cell until its own has that zone.

**Test.** `TestARepairKeepsTheZonesByAnotherCell`, with a planted bug.
