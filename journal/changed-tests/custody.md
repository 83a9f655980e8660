# Tests that changed with the checks of custody

| Test | Change | Why |
|---|---|---|
| The simulation's `checkCustody` | It counts a notice only if the leader's node knew of it before the step | In seed 428 a paused leader woke, answered a write, and then heard its own notice, all in one step. One seed of `TestWaitersAndSubscribersFollowSplits` failed that check too, and passed with only this change |
| `replaceOnDemand` | The newcomers' one seed is a machine that has joined | [Seed 9100003395](../bugs/three-failing-seeds.md). The limit is the same |
| `carryLargeValue` | With six members, the slowest link is a fifth faster | Seed 9100004426. The value then needs 3.3 s of the hold, as with five |
| The simulated cloud's notices | They are lasting | The real ones [now are](../bugs/late-reclaim-undoes-the-rescue.md). The tests of false alarms send their own, which are not |
| `TestWatchTellsOnlyOfChanges` | It expects a notice that came ahead of its time to be lasting | The same |

A check of every deletion was built and is not in the simulation, since its runs with all seeds and all plants did not end in time. It failed a node that gave up a copy, or a child's rows in one,
unless another copy had been on a machine without a notice since the verdict was sent. It caught two of the three planted deletions of a last copy.
Nothing checks on each step that links and room suffice: the bound is still asked once a second, and only without unannounced faults.

A check that judges every deletion of a copy by the true disks waits in [`judging-deletions.patch`](../judging-deletions.patch). It passed all seeds, and catches two of three planted deletions. The full run of the plants did not finish with it.
