# A reading of the fault tests that changed since 0.9

A model that wrote none of the changes read their diffs against `0165adb7`.

## Storms: the quota is gone

[The quota](random-streams.md#storms-are-judged-over-a-set-of-seeds) let any storm miss any limit on three seeds of eight, and two limits on five. These are the seeds that miss one, at `a219e4d1` and in 0.9:

| Storm | Limit | Today, of seeds 1 to 8 | Release 0.9 |
|---|---|---|---|
| `burst` | False verdicts | 2, 6 | 6 of 24, by [its bug's file](../bugs/false-verdicts-in-a-burst.md) |
| `starved-pools` | Starved machines taken for dead | 4, 7 | 8, of seeds 3 to 8 |
| `starved-pools` | A stall of 1 s | 5, with 1.27 s | None of those six. The longest was 0.82 s |
| `starved-boxes` | Starved machines taken for dead | 4, 6 | 6 and 7, of seeds 5 to 8 |

The other eight storms keep every limit on seeds 1 and 2. The quota's author found no miss in them on seeds 1 to 6. They were not measured again in 0.9.
So 0.9 passed the starved storms by its seeds' luck. Whether the stall is new, so few seeds cannot tell.

- Every storm but `burst` must again keep every limit on seeds 1 and 2, as in 0.9.
- The four rows above are expected failures of three `TestOpenBug…`, which play up to seed 8. Any other miss on those seeds fails the test, and so does a bug that leaves too few seeds clean.
- One thing differs from 0.9. It required `burst` to be clean on seed 2, which the new random streams have dealt again. Now any three of its eight seeds must be.
- The five plants must again be caught on seed 1, and are. They had been given three more seeds.

A change of the code can still move a starved storm's miss onto seed 1 or 2. That fails the test, and the remedy is to fix the bug.

## Restored

`clocks_in_an_upgrade` and `restart_halfway_through_an_upgrade` were deleted with the checks on old releases, but their promises hold for any upgrade. They now begin on 0.9, and each held once.

## Looser or gone, and left so

| Test | Change | Verdict |
|---|---|---|
| `upgraded_cluster_grows` | Deleted | Its first half is of format 5. Its second, a backup, restart and recovery of an upgraded cluster that has grown, could be played from 0.9. **Not restored** |
| The plant "no revival is listed" | Any failure of its test catches it. It had to print a named check | **Looser.** It should name one again |
| The sweeps of plants | A plant may survive 3,000 seeds, not 1,000 | **Looser**, for the rarest plant, which about one seed in 250 catches |
| `TestOpenBugTwinsThatGiveWayTogetherCostAShardItsMajority` | Deleted | Its 96 seeds have no like successor. The stories of clones that meet starting originals are the nearest |
| The judge of a shard's bytes | It excuses a hollow replica on a machine that has met a bad block | The reason is sound. The excuse covers all of that machine's hollow replicas, for the rest of the run |
| The judge of elections in `edge.go` | A replica that is taken for a copy no longer counts as sure | It follows from [copies never electing](../copies-never-elect.md) |
| `standbys_undone`, `overwrites_fill_disk`, `channels_as_on_valkey` | The first waits for some standbys, not 16. The others have more time | Only their set-ups |
| Seven fault checks and five Go tests of open bugs | They are terms now | The Go tests keep their stories, and require the outcome that they used to excuse. So none is a fix |

## As strict, or stricter

- **Scenarios.** No limit changed. `pipeline: 1, transactions: 0` keeps the traffic that 0.9 had. So those scenarios say nothing of pipelines, and 28 others now send pipelines under limits that they may miss.
- **The simulation's stories** play more seeds or check more. `remnants_test.go` replaces the two of bad blocks in a missed split, with twelve cases.
- **Plants** moved with their code. Those that are gone were of deleted code: two-phase commit, leaders of 0.8, and the pacing that one window replaced.
- **Audits** revert disks in place, which is harder, and have moves beside their faults again.
- **`test/upgrade`** begins on 0.9, and **`test/secured`** only gained a check.
- **`test/faults`.** The other deleted checks need releases that are now refused, or have [a reading](halted-histories.md). `copy_of_a_whole_cell` is inverted, since copies must not elect.

Not read: `revivals_test.go`, `bound.go` and the election tests, which have second readings of their own, the tests that were only added, `test/clients`, `test/deploy`, and each moved plant's new edit.
