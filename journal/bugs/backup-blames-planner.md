# A backup said that the planner knew of no replica, when it had not answered

**Found by** a model-made test of the operator's tools.

**How it showed.** A backup that could not get a cell's map gave "the planner knows of no replica" as the reason.

**Cause.** The shards of a cell share one question. Only the shard that had asked got its error, and the others got an empty map.

**Fix.** The error is kept with the map until the next question.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestEveryShardIsToldWhyItsCellHasNoMap`.
