# A helping cell made further copies while first ones waited

**Found by** a model tester, beside another bug, in a wave that took a cell of 5,000 shards.

**Cause.** A shard's lead goes to its first copy, and with it the shard goes to the other cell's planner. That one's queue has none of the shards that still wait, so it ordered second to fifth copies at once.
Nodes put first copies first on their links, but not on their processors.

**Fix.** While first copies wait, tidings name the machines that are fetching some. Other planners send those machines nothing less urgent (`engage` in `planner/berths.go`). An earlier release ignores the list.

On real processes, two cells of six machines and 3,000 shards each shared four busy cores, and one cell got 30 s of notice. These are the shards without a safe copy 12 s later, in two runs each:

| Before | After |
|---|---|
| 1,652 and 677 | 41 and 0 |

**Cost.** Those machines' other repairs wait, as they would in one cell, and up to a second longer. If the other planner dies, that is three seconds.

**Test.** `TestAHelpingCellMakesFirstCopiesFirst`. Before the last of 300 first copies, 86 others were ordered without the fix, and 15 with it.
