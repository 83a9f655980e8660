# Tests that changed with the checks of custody

| Test | Change | Why |
|---|---|---|
| The simulation's `checkCustody` | It counts a notice only if the leader's node knew of it before the step | In seed 428 a paused leader woke, answered a write, and then heard its own notice, all in one step. One seed of `TestWaitersAndSubscribersFollowSplits` failed that check too, and passed with only this change |
| `replaceOnDemand` | The newcomers' one seed is a machine that has joined | [Seed 9100003395](../bugs/three-failing-seeds.md). The limit is the same |
| The simulated cloud's notices | They are lasting | The real ones [now are](../bugs/late-reclaim-undoes-the-rescue.md). The tests of false alarms send their own, which are not |
| `TestWatchTellsOnlyOfChanges` | It expects a notice that came ahead of its time to be lasting | The same |
| The plant "a leader has the last copy that stays deleted" | `checkDisposal` must catch it | That fails at the deletion, before the story's own check |

`checkDisposal` is new, and judges every deletion in every seed. It does not judge one while another copy lasts, so it passes an anchor that drops a child's rows beside sound voters.
It also misses the planted bug of a planner that deletes the last copy, which only that story catches. Nothing checks on each step that links and room suffice: the bound is still asked once a second, and only without unannounced faults.

Four old bugs were planted again, to see whether those general checks catch them, and not only their own stories.

| Bug | Caught by |
|---|---|
| A handover has a fixed pace | The bound, in one run of its story with 1,000 shards, which passed without the plant. That story and its plant are now kept (`TestBoundMutants`) |
| A small or hinted cell takes nothing | The bound, in 2 and 7 of the 24 `TestSiegesAcrossCells`, and later in 4 and 5. The hinted one is in `TestBoundMutants` |
| The one voter that reaches a machine with room is removed | `checkDisposal` in one story. Three more failed only their own check. Planted again later, the removal was caught by no general check, since the bound knows of no cut links. `checkDisposal` still catches a last copy that is deleted |
| A member that missed a split drops the upper half | `checkDisposal`, in a plant that CI runs |

When the open test of that last bug became `TestAMemberThatMissedASplitKeepsTheUpperHalf`, it stopped asking whether the recovery's plan calls a shard lost. It asks again, and so do the stories beside it.
No other check of `missedsplit_test.go` has gone since release 0.8.
