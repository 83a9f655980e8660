# Anchors gather in one zone, and stay there (open)

**Found by** a model, [on real processes](../added-cells.md#on-real-processes): 1,597 of 1,625 anchors rested in one zone, and half of its spot machines were empty.

**Cause.** While a zone has one spot pool, its on-demand machines are a shard's only second place there, so all anchors rightly move to them. In the planner's model all 90 did.
Once the pool is back, the six copies are two to a zone. To move an anchor out would crowd another zone until a second move made up for it, and every routine move must be a gain by itself.

**Fix.** None. It needs two moves that are weighed as one, or a standby that is given up for the first. No code was tried.

**Cost.** No zone has over two of a shard's copies, so no promise is broken. One zone's on-demand machines take all anchors' writes, and would have all shards park on them.

**Test.** `TestOpenBugAnchorsStayInOneZone`.
