# The demands that tests lost between 0.9 and 0.10

A model listed the fault tests that had become less strict since `0165adb7`. Another went down that list. Nobody else has checked its changes yet.
Where the product cannot meet an old demand, the demand is now an expected failure.

## Met again

| Test | What it demands again | How that was seen |
|---|---|---|
| `TestGatewaysThatWantTheSameKeysTakeTurns` | Its bound, in any order | After [a fix](../bugs/requests-give-way-twice.md), in 3,000 orders. It plays 20 |
| The other tests of `txn` with a fixed order | The same | They held in 300 orders, by the new flag `-order`. Each still plays one |
| The tests of `slowreader_test.go` | The limit on memory, when replies arrive at one instant | After [a fix](../bugs/replies-find-the-same-room.md), in 100 runs |
| `TestAShortReadHidesNothing` | A read at urgent data, with signals on | After [a fix](../bugs/urgent-data-hides-input.md) |
| `TestAWriteThatWasTakenOverIsNotReportedUnapplied` | That such a write applies on real replicas, and is not called `NOTAPPLIED` | It is back unchanged, beside the router's test that catches the plant |
| `TestTransactionsOnAHotKeyDoNotCollapseOnUnevenHosts` | A p99 of 1 s on uneven hosts | It is back, with its load and limit. The p99 was 81 ms |
| `upgraded_cluster_grows` | A backup, restart and recovery of an upgraded cluster that has grown | It begins on 0.9, which already grows, so its two checks on growth being off are gone. It held once |
| The plant "no revival is listed" | A named check | "A gateway still goes by a former self", with three deals of the delays |
| `TestCeleryFindsAResultInItsKeyOrOnItsChannel` | The result, with no added pause before it is published | In 1,000 runs |
| `sidekiq_drops_scheduled_jobs`, `workers_go_on`, `history_check.py` | Sidekiq at its defaults, and an exact `DBSIZE` | They were restored with their own fixes |

## Expected failures

| Old demand | Test |
|---|---|
| Three slow writes are served | `TestOpenBugTheThirdOfThreeSlowWritesFails` |
| redis-py's slow scripts are served | `TestOpenBugSlowScriptsFailUnlessTheirClientIsPatient` |
| redis-py is spared an earlier caller's failed `WATCH` | `TestOpenBugAFailedWatchAbortsTheNextCallersTransaction`, which was there |
| A write just behind a failed one gets `NOTAPPLIED` | `TestOpenBugAWriteThatMeetsAFailedOnesLocksGetsUnknown`. It draws the delays of steps, and 13 of 200 seeds showed it |
| Sound shards go on beside their former selves, with no operator | `TestOpenBugSoundShardsHaltBesideTheirFormerSelves`. It also succeeds `images_halt_sound_shards` |
| Celery's `get()` ends in a failover | `unconfirmed_subscriber_in_a_failover` is on `open.txt`. Release 0.9 covered that case, so it is no term |
| One large `ZADD` is answered on a busy machine | `large_command_unknown`, which was there |
| A `MULTI` is whole beside the last release | `half_a_multi_beside_the_last_release` holds, and `half_a_multi_beside_0_9` is open |

Five Go tests had become terms with no fix, and required the bad outcome. They are `TestOpenBug…` again: a hole in four replicas, a pause in a pipeline, waiters that swap jobs, two channels that swap messages, and a source with new settings.
`flag_lifts_the_fence` and `channels_loses_messages` are back on `open.txt`. [The arguments](../terms.md) for those terms show that Valkey does the same, or that no copy is left. None shows that no design could do better.

## In part

| Test | Now | What is still not shown |
|---|---|---|
| `TestLongWorkOnOneProcessorLetsPacketsIn` | Nine packets in ten must also keep the old bound of 10 yields | A bound on every wait, which Go does not give. On busy cores 14 of 5,000 runs had one long wait, and none had two |
| `TestStandbysTakeOverAndReplacementsTakeTheStandbys` | `TestLateReplacementsGetTheirShareOfAlmostEmptyShards` has the old demand, in the planner's model. It held in 30 seeds | Why real processes missed it in 4 runs of 53. The model does not show that |
| `TestOpenBugTwinsThatGiveWayTogether…` | `TestACopyOfAWholeCellGivesWayOnContact/as_the_cell_starts` plays its fault. That held in 96 runs: four seeds, with 24 deals of the delays | CI plays four of them. `former_self_restarts_six_times` has a successor only in the simulation |
| The simulation's judge of a shard's bytes | It excuses a hollow replica only if its machine met a bad block in the same founding shard | That excuse still lasts for the rest of the run |

## Left as they are

| Test | Why |
|---|---|
| The five checks and three Go tests of waits after a reboot | They stay terms. `TestTermFourOfFiveCannotTellARebootFromTwoRevertedDisks` plays two pasts that no protocol tells apart |
| The judge's excuses for a wait after a cell's loss, for parking beside a spare copy with a notice, and in the feed | Not attempted |
| Plants may survive 3,000 seeds | One seed in 250 catches the rarest. With 1,000, about one change of the code in 55 would lose it by chance |
| CI's scenarios send no pipelines | `wave.yaml` with pipelines misses its p99 on real time, so it would fail by chance. `wave-pipelined.yaml` plays that by hand |
| The other deleted checks on old releases | They need releases that are now refused |
| `TestOverloadDuringASilentLoss`, the storm `burst`, `TestLateNodesDoNotPutOff…`, and a plant for false verdicts | They wait for the work on overload and starved hosts |

## The audit's bound on bad blocks

`TestOneBadBlockCostsOneReplica` bounded the snapshots that the damaged node received. A mend counts as none, so that figure was always zero.
The test now also bounds the files that the node writes anew, by a quarter of all. Three runs had 6 to 9%. A build that merges every table after any damage had 100%, and failed.
The old bound of 7 replicas in 64 would be too near, since ordinary merges take some files too. It stays for snapshots.
