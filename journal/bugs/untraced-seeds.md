# Failing seeds that are not traced, or not mended (open)

**Found by** sweeps of the simulation. 81,289 fresh seeds ran on twelve commits from `0b9cb8f1` to `f6c1b014`, and 51 failed. None ran on a later commit.
A seed replays only on its own commit, built with the tag `invariants`. Seven earlier failures were on work that is gone, and cannot be replayed.

**Mended.** [A dead guest that stayed](offered-machine-never-dies.md), [a cell in two halves](rows-with-one-stamp.md), [an election beside a recovery](shard-returns-beside-its-recovery.md), false disputes of a child shard (17995091741666, 17995100973133 and, by its message, 17995113572338),
and a lifetime that ended early after two suspends (17995113575023, which was not replayed on its fix).

**The wait for a lost cell.** [That open bug](orderly-reboot-waits-for-others.md) is the commonest cause. It is that of 17994982080285 at `66e4486c`, and of five seeds that a recovery then mended without loss. Nine more had the same faults and the same end, and were not read further.

| Seed | Commit | What failed | What is known |
|---|---|---|---|
| 17995126323524 | `397fcde5` | A lifetime ended early | [Nodes started on different times](lifetimes-end-early.md) |
| 17995116786817 | `8833e7c7` | No leader | Voters that lost power keep asking former nodes of their cell, whose disks were wiped. It looks like the same wait, within one cell |
| 17995119973815 | `c87495b6` | No leader | The same wait: two other cells never vouch for themselves |
| 17995126321335, 17995126320135, 17995126323355 | `397fcde5` | No leader | Not read |
| 17995129562612 | `6dea4625` | No leader | Not read |
| 17995139204027 | `61b0204f` | No leader | Not read |
| 17995135942679 | `45dd15d0` | A shard stays on three voters | Its two learners have caught up, and are never promoted |
| 17995126324060 | `397fcde5` | A voter without a replica stays | The copy that should replace it never ends |
| 17995135940773 | `45dd15d0` | No replica kept a shard for its backup | Not read |
| 17995104061800 | `0b9cb8f1` | A shard parked needlessly | Every machine has a notice, and disks are nearly full. A copy counts as spare only beside three voters without a notice, so nobody makes room. Spareness would have to go by deadlines |
| 17995107371392 | `9b303327` | The same | Its disks are nearly full too |
| 17995123201866 | `863b6589` | A shard parked on a dead machine | One of the two voters without a notice was cut off a second after the others' notices. Perhaps [this bug](parked-then-one-fault.md) |
| 17995110422735 | `9b303327` | Twins stay | They are the only machines of a new cell |
| 17995135940765 | `45dd15d0` | The same | Not read |
| 7700195, from another sweep | `0b9cb8f1` | A shard does not reach its home | One voter stays in the other cell |
| 17995139200470 | `61b0204f` | The same | Not read |
| 17995142403830 | `f6c1b014` | Deleted data is never freed | Not read |
| 17995139204178 | `61b0204f` | A partial partition cost a request | Not read |
| 17995100970006 | `0b9cb8f1` | A large value made a machine look dead | The leader changed while it crossed thin links |
| 17995139205607 | `61b0204f` | The same | Not read |
| 17995132732447 | `7c8354ba` | A large value failed | Not read |
| 17995113573158 | `019bb861` | A large value crossed a link twice | A member that was catching up got it again through a relay |

Beyond its own three seeds, `TestASlowLastStepGivesWayToWrites` fails on two of twenty: a write waits a second. Perhaps it waits behind a new leader's search for alarms.

**Test.** None.
