# A member that missed a split gave up the upper half too early

**Found by** reading, as a limit of the design. A [model-made review](../review-of-splits.md) then scripted it, and a model tester lost 130 of 200 keys on real processes (`test/faults/copies/d4_missed_split_drops_a_half.py`).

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

**Fix.** It joins the first way out to the last. The replica that goes counts its upper half, and leaves those rows to the hollow child as a *relic* (`replica/hollow.go`). A blank or salvaged one does too.
The disk stores that in one commit with the parent's install or drop (`Bequeath`), so the parent is never stored at a depth that its log has not reached.
The stored tables alone would not do, since they lack all writes since the last checkpoint. Only `recover` uses the rows, when there is no other copy, and it warns of a loss. It needs format 7.

**Cost.** The count runs on the node's thread. A bare scan of 48 MB in 697,000 rows took 35, 43 and 51 ms, from memory on a busy machine. A cold disk was not measured. The rows take room until the child's snapshot comes.

**Three more ways** were found by reading that fix, and each lost the key in a story (`detsim/relics_test.go`, with planted bugs).

| The rows went | Now |
|---|---|
| If the disk had no room for the unstored ones | The replica is neither dropped nor replaced until there is room. So a disk that another program has filled keeps such a replica |
| With a doomed machine | A relic that has no leader is salvaged |
| If a planner, and no member, told of the removal | Its verdict names the shard's depth |

A planner's verdict at first named no depth for a shard that had ever been recovered. It now also names the shard's next id, by which the replica itself sees whether a recovery has overtaken it, as it does with a member's notice. `TestAPlannersVerdictLeavesTheUpperHalfLongAfterARecovery` failed before.

A replica with any bad block at first kept no relic. It now tries the count, which reads every row of the upper half. The store no longer hands its mark of damage to heirs, and its scrub blames a half only for blocks with that half's rows.
`TestABadBlockInTheLowerHalfDoesNotCostTheUpper` and `TestAnHeirIsDamagedOnlyByABadBlockOfItsOwn` failed before. It was not played on real processes.

**What it leaves.** A block in the upper half still costs all of that (`TestOpenBugABadBlockInTheUpperHalfCostsAllOfIt`), though `recover` could not rebuild from it anyway. So does one among the parent's first rows, which the count reads too.

**Test.** `TestAMemberThatMissedASplitKeepsTheUpperHalf`, with a planted bug, and `TestAMemberThatTheParentHasRemovedKeepsTheUpperHalf` cover the first two ways, and `TestARecoveryFindsAChildsLastRows` the third.
`TestHeirsKeepTheRowsOfAShardThatIsReplacedOrDropped` cuts the real store's power after the commit, but not in the middle of it.

**Since then** a bad block no longer costs the upper half: see [recovering from a damaged copy](../recovering-from-a-damaged-copy.md).
