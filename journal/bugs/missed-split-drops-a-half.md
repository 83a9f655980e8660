# A member that missed a split gives up the upper half too early (open)

**Found by** reading, as a limit of the design. A [model-made review](../review-of-splits.md) then scripted it.

**How it showed.** An anchor had held a key for a minute. It missed a split, and took a snapshot of the parent. All spot machines then died without notice, before it had the child's.
`recover` said that all the child's data was lost. Without the split it would have had the anchor's older rows, and lacked only the writes since.

**Cause.** A replica from before a split holds rows of two shards, but only the parent decides when they go. There are three ways:

1. It takes a snapshot of the parent, and leaves a hollow child.
2. The parent removes it, having checked only that the lower half has a copy that lasts. This one was read, and not shown.
3. `recover` rebuilds the parent from a later copy on another machine, which has no child. It then recreated the child empty. This one is [fixed](recover-after-missed-splits.md).

All need the child to lose every other copy, so a shard with a majority loses nothing. `recover` warns of the loss.
A shard splits only while all members answer, so the member must fall behind within about a second of the split.

**What was weighed.** None of these is small, and none was built.

| Way out | Cost |
|---|---|
| Cut a salvaged child off first, as `recover` does | It counts half a shard on the node's thread. And the parent would be stored at a depth that its log has not reached |
| Install both snapshots together | The parent's rescue would wait for the child's leader, which may not exist or may have removed this member |
| Let the hollow replica keep the stored tables, uncounted | The store needs an install that divides, and `recover` must count such a half and find its alarms. This covers all three ways, and looks best |

**Test.** `TestOpenBugAMemberThatMissedASplitGivesUpTheUpperHalf` shows the first way, and `TestARecoveryFindsAChildsLastRows` guards the third.
