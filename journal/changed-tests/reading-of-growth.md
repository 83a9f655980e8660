# A second reading of the tests that changed with growth

A review made by a model that wrote none of these changes. It read the whole difference from `d081d96` to `dfca947` in the existing files of `test`, `scenarios`, `.ci`, the simulation and the planner's tests.
No scenario's limit changed. Renamed calls, and additions, are not listed.

## Loosened, and restored

| Test | What had happened | Now |
|---|---|---|
| `memory.py` | It was not edited, but its shard of 400 MB now split into seven | Founded with `--split-mb 0`. It passed one run, and ran out of time in another on a busier machine, as `d081d96` did |
| `slow_write_keeps_values.py`, `long_hold_stops_restart.py` | Their stories need all keys in one shard, which is large or hot enough to split. Neither did in one run | The same. Each passed once |
| `TestPoolAndOneMoreSilently` | Its limit came from the placement under test, so a worse placement raised it without bound | At most the earlier 10 s. It passes |
| `test/deploy/rollout.py` | It read back ten keys at a time. Every value was still checked, but errors were allowed for 30 s for each ten, and not for all | Only on a thin link, which needs that. The default run passed once |

Only 13 fault checks with much data were watched for splits, and four of those ran out of time. `load_fills_disk.py` and `scan_expired_fields.py` had splits too.
They keep the default, since their subjects are a whole disk and one key.

## Less strict, and left so

| Test | What is lost | Why it stays |
|---|---|---|
| The simulation's `checkAgreement`. **It was not listed** | It skips hollow replicas, and salvaged copies of any child in seeds that go beyond the promise | The first have no rows. A recovery may cut the second from no log. 700 such seeds showed no disagreement without that second exemption, so it is rarely needed |
| The bound on rescues | A fifth of the seeds that are no sieges add a cell, and go without it | It cannot judge several cells |
| Sieges. **It was not listed** | A quarter of those with an on-demand machine now play `allSpot` in place of another script | That has checks of its own |
| `backUpAmidTransfers` | Where a cell is added it waits for the handover, so no simulated backup meets one | The story cannot begin again, as a backup does. Seeds without an added cell are as before |
| Health in the simulation | A lost anchor may stay a standby for ten minutes | That is the new design. Its end is checked |
| `awaitEmptyQueues`. **This reading changed it** | Spilled log is allowed while such an anchor is awaited | The design keeps that log, which failed a seed of `TestWaitersAndSubscribersFollowSplits`. Default seeds outlast the wait first, so they lose nothing |
| The planner's `settle` | Its limit does not run while replacements are awaited. A wait without end would show only as Go's timeout | Some moves now wait that long |
| `TestPoolAndOneMoreSilently` | About 7.4 s, where `ce999f9` had 5 | [Teams cannot meet 5](../bugs/teams-repair-slowly.md) |
| `TestAScatteredCellGainsTeamsAndAnchors` | CI no longer runs its two whole cells | Time. Run `-large -full-cells` before a release |
| The two plants of a standby that is behind | They now remove two rules at once | `TestCallUp` fails if only the first is removed, which was tried |
| The plant "salvage orders flood a voter" | It is caught by a count, and no longer by a loss | The loss no longer follows from it |
| The plant "an unfinished copy makes up for an absent voter". **It was not listed** | Its edit is coarser | The field that it changed is gone. Two new plants cover what replaced it |
| `d081d96`, and the stage `race` | `clients` runs alone, and `race` before the real clusters, so those meet less load | No assertion changed. The failure that this hides is [an open bug](../bugs/bullmq-refused-on-a-busy-machine.md) |

## As strict, or stricter

- `replaced_anchor_returns.py`, `TestAWavesStandbysAreRebuiltInTheirZone` (at most 2.1, for 2.2), the verdict of `backUpAmidTransfers` and `awaitNoRows` are stricter.
- The five checks that [were founded with `--split-mb 0`](growth-by-default.md) keep their workloads.
- `survivor`, `holders`, bad blocks, `overwriteWatched` and the simulation's recovery only follow splits and added cells. Frames are recycled when the real loop does it.
- The siege `rollOut` sizes its links by the mean machine. Some seeds get faster links, and some slower.
- The simulated disk's fresh log is right, but came after the drive had counted the old one, so that disk then hung. That is mended.
- The plants "an anchor that was away is dropped", "parcels whose floor bars errands" and those that moved with their code plant the same bugs.
- `fa26463` only keeps an on-demand leader from being cut off from itself. It is still cut off from every gateway and every other on-demand machine.
- [The exemption in `test/upgrade`](late-copy-in-an-upgrade.md) is confined as that entry says: to the released binary, which lacks the fix, after it was empty, and within 30 s of its signal. A stop at the deadline fails.
