# Anchors gathered in one zone, and stayed there

**Found by** a model, [on real processes](../added-cells.md#on-real-processes): 1,597 of 1,625 anchors rested in one zone, and half of its spot machines were empty.

**Cause.** While a zone has one spot pool, its on-demand machines are a shard's only second place there, so all anchors rightly move to them. In the planner's model all 90 did.
Once the pool is back, the six copies are two to a zone. To move an anchor out would crowd another zone until a second move made up for it, and every routine move had to be a gain by itself.

**Fix.** The two moves are weighed as one, by the look ahead that teams already had (`disperse` in `planner/anchors.go`). An anchor leaves a machine that holds over twice what another does, if the next step restores the spread. The voters' spread is never worsened.
In the model the fullest machine ends with 1.53 times its share. The run on real processes was not repeated.

**Cost.** Two routine copies for each such anchor. Between them the standby is a zone's third copy.

**Test.** `TestAnchorsLeaveTheZoneInWhichTheyHaveGathered`, which was the expected failure.
