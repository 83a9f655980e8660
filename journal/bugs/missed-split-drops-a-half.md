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

**What was weighed.** None of these is small.

| Way out | Cost |
|---|---|
| Cut a salvaged child off first, as `recover` does | It counts half a shard on the node's thread. And the parent would be stored at a depth that its log has not reached |
| Install both snapshots together | The parent's rescue would wait for the child's leader, which may not exist or may have removed this member |
| Let the hollow replica keep the stored tables, uncounted | The store needs an install that divides, and `recover` must count such a half and find its alarms. This covers all three ways, and looks best |

**A fix that is not in.** [This patch](missed-split-drops-a-half.patch) joins the first way out to the last. The replica that goes counts its upper half, and leaves those rows to the hollow child.
The disk stores that in one commit with the parent's install or drop (`Bequeath`), so the parent is never stored at a depth that its log has not reached.
The stored tables alone would not do, since they lack all writes since the last checkpoint. Only `recover` uses the rows, when there is no other copy, and it warns of a loss.

With it the open test gets its key back, and fails again if the rows are not kept. The touched packages' tests pass, but of the simulation's only the stories of splits and recoveries were run, with all seeds, and 200 seeds.
Those pass, and the 31 planted bugs of splits are still caught. It never ran on real processes, and is held back for these reasons. The first two were read, and not shown.

- A drop now writes a table first, and frees only half a shard. A full disk depends on drops, and its reserve may not cover that.
- The count ignores a failed read, which was safe only after `recover` had read the copy through. A bad block would give the child wrong totals.
- It counts on the node's thread, and now amid rescues. A bare scan of 48 MB in 697,000 rows took 35, 43 and 51 ms, from memory on a busy machine. A cold disk was not measured.
- No test cuts the real store's power during the new commit, and no story recovers after a removal.

A blank or salvaged replica leaves no hollow, so it still gives up its rows. The patch also lacks a planted bug, and the changes to comments and the manual.

**Test.** `TestOpenBugAMemberThatMissedASplitGivesUpTheUpperHalf` shows the first way, and `TestARecoveryFindsAChildsLastRows` guards the third.
