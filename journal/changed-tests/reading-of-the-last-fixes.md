# A reading of the tests from `a5f2e37d` to `7c8ee607`

A model-made reading, by a reader who wrote none of the changes. It covers every change to an existing test, plant, story, judge and fault script, and the new Go tests.
Most new fault scripts were only searched for a verdict. Only some plants were run, most of them at `3eb44bb0`. What is not named here is as strict as before.

## Looser

| Test | What it no longer shows |
|---|---|
| `TestACellReturnsFromAShutdownAndAReboot`, `clean_stop_then_loss.py` | That four of five serve after a reboot. Both are expected failures now, [as recorded](shutdown-of-five.md). `five_stop_then_zone.py` holds instead |
| `TestEachMemberVisitsEachSeedOnceInARound` | It skips, as `TestOpenBugASeedCanGoUnvisitedForMinutes`. Its [fix](../bugs/copy-of-a-whole-cell.md) was undone because two storms failed on the new random numbers, and those were not traced. So `TestABusyCellReturnsToCalm` passes by its old draws, and the stories of a copied cell fail 14 of 750 runs again |
| `backUpAmidTransfers` | It may try three times, and an overtaken try checks no sum. The excuse does not ask that the shard changed cells. Its four plants are still caught, and so is a replica that serves no kept copy. The second try was only read |
| `TestASlowLastStepGivesWayToWrites` | A split while all other jobs are slow too. It catches its plant, and a count that holds writes from its first step |
| The plant "a replica acts on any history's messages" | A unit test catches it. No story of a whole cell is held to that |
| `voters_restart_beside_recover.py`, which is new | Its first form let `recover` run to its end beside the power loss, and held in one run at `5e5d016c`. Now it always kills it. That form holds too, and fails at `a5f2e37d` |

Two more tests of this range changed with their rules. `TestRecoverDoesNotAdviseWaitingForFencedMachines` is gone, and `TestALateCopyStopsTheWritesOfAnOldLeader` wants restraint only where deadlines are apart.
`upgrade_by_replacement_stops_writes.py` failed one of its author's eight runs, untraced, and is not on `open.txt`.

## Tightened

| What was looser | Now |
|---|---|
| `TestOpenBugTwinsThatGiveWayTogetherCostAShardItsMajority` skipped on any failure | It names two checks. But all 96 seeds pass, so it does not show its bug |

On the reader's advice `TestAnOrderlyStopOutlastsWhatACrashDoes` has its old text again. `TestParcelFloorMutant` missed its plant on the undone fix's random numbers, and played three seeds meanwhile. It is back on its one.
After this reading, the test that the last five of a slow shutdown outlast a reboot became an expected failure, since [its fix was undone](../bugs/clean-stop-then-loss.md). No second reader saw that.

## As strict

- `old_leader_loses_writes.py` [was wrong](old-leader.md), and its limits and load are the same. It and the six other checks that left `open.txt` each held in one run at `3eb44bb0`.
- `TestAReplacedVoterStaysThoughTheLeaderHearsAFullMachine` only writes a key first, and catches its plant.
- The simulated recovery binds its last inspection, as the command does, and does not plan again if its first plan is empty. That was not recorded.
- The stories of a missed tie, of a missed split and of a bad block in the lower half are stricter.
- `TestAMendDoesNotSpanASplit` and `TestALinkFailsOneWayJustAfterItWasSlow` leave their verdicts to the simulation's checks. Each fails with its fix undone.
