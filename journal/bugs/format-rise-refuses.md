# A faultless upgrade refused MGET and DEL when the format rose

**Found by.** A model-made test of the upgrade to this release.

**How it showed.** Seconds after the last node was back, commands across tags that had worked until then hung for 2.5 s and were refused, in 5 of 5 upgrades (test/faults/upgrades/format_rise_refuses.py).

**Cause.** A gateway uses a format as soon as one node tells of it. Other nodes learned the atlas at their next round, and gave the format to their replicas at the one after: up to 4 s later, and more across cells.

**Fix.** The first node of a cell to see the format rise tells the whole cell, and a node's replicas have it at once.

**What else was tried.** Nothing.

**Cost.** One broadcast of the atlas in each cell.

**Test.** `TestEveryLeaderHasANewFormatAsSoonAsAGatewayCanHearOfIt` in `internal/core/node`.
