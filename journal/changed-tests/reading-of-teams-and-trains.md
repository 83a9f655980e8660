# A second reading of the tests that teams and trains changed

A model-made review, by a reader who wrote none of the changes. It compared the tests, fault checks, planted bugs and limits of `f468f6b` with those of `090e0cb`,
and the result with the other files here. It ran no planted bug again. It did not read new test files, or the client libraries' Python and JavaScript workloads.

What is not named below is as strict as it claims.

## Tightened

| What was looser | Now |
|---|---|
| `load_over_mean` counted only machines with some load, so one that led everything scored a perfect 1 | It counts at least three seats for every six spot machines |
| Three tests of a pipeline's deadlines ran only below format 6 | Two more put trains to the same limits. They pass, so the open bug of a slow connection does not show there with plain commands |
| `TestBatchesGrowAgainSoonAfterAStall` and `TestAFewRequestsGoOneByOneWithoutLocks` went with the convoys, though batches still shrink and requests still go in turn | The first is back for trains, and the second below format 6 |
| `all_spot_goes` asked only for five voters, after it had failed twice with 3,300 shards | It also asks for health within the same 150 s, as at first. It held in one run, at its default of 300 shards |
| `TestTheLogTellsWhatHappened…` gave a new cell an hour to settle, where it had allowed no order. This was not listed | Two minutes. That cell makes 7 copies of its 40 shards in its first 30 s, and then rests |

## Looser, and staying so

| Test | What it no longer shows |
|---|---|
| `TestPoolAndOneMoreSilently`, from 5 s to 10. Bytes moved in a wave, from 1.1 and 1.2 times the loss to 2.2 | These limits were raised to fit the product. It is [an open bug](../bugs/teams-repair-slowly.md) |
| `TestStandbysTakeOverAndReplacementsTakeTheStandbys` | That no byte moves until five voters are back. Only the planner's model checks it now. With few anchors, one run of the old test moved none |
| `TestEveryAddressIsDealtAfreshAndNoSeedIsLeft` | That a cluster returns by itself when its on-demand machines vanish as all others lose power. With anchors it waits for them. One attempt to keep the old story, by taking the anchors' room away, did not move them |
| Bytes over a pool's mean | In the settled fleet `dozen` the old measure is 2.0, so one machine of a pool is empty. The new one is 1.01: no machine is too full |
| `TestALockThatIsGrantedAfterTheHomeHasStalledIsReleased` | The old limit of 1 ms fails. The lock stays for up to 0.3 s more |
| The growth of batches, below format 6 | With batches back to back on the same keys, the stream falls to one request at a time for a second. This costs only speed, during an upgrade |

## Changed without being listed, and as strict

- `TestThePlannerForgetsARebuildThatHasEnded` lost its check of the copysets, which are gone.
- `TestTheWordsOfACommandThatWaitsCountAsMemory` counts the commands that reach a shard, where it counted those that succeed.
- `FuzzSession` leaves out the new commands that block or subscribe.
- The audit's stories of standbys have five spot machines and an anchor, where they had six. Their faults, times and checks are the same.
- The comparison of events first waits for a command's locks to end. Order is promised only for each key, and that is still compared.
- The test of a deleted directory goes without direct writes. `TestNoWriteToADeletedFileIsDone` still has them.
- Planted bugs in carried polls and spare copies are caught by more pointed tests.

## Earlier changes

| Change | Verdict |
|---|---|
| `inBubble` has one thread under the race detector | Sound. The detector goes by synchronization, and not by overlap. No test of that package is parallel, so no other loses its threads. Fewer orders of events are tried |
| Long scenario tests need `SPOTKV_SCENARIOS=1` | Sound. All three of CI's stages set it, and between them they leave no test out |
| `last_voter_restarts_in_a_wave` and `pool_replaced_in_one_cell` went to `open.txt` | Neither script was changed with that, and each got a known issue. The first is fixed. The second fails now and then, so CI no longer checks on real processes that a pool's replacements join the right cells |

## Checks that failed on a crowded machine

| Check | Verdict |
|---|---|
| `closed_at_random` | An [old bug](../bugs/hidden-close.md#a-socket-that-the-gateway-had-closed) |
| `many_shards_park` | It lost majorities in 4 of 5 runs on shared cores. On quiet ones it held in 9 of 9, at `f468f6b` and at `a4bef34` |
| `survivor_disk_blocks_recover` | [Open](../bugs/full-bystander-blocks-recover.md) |
| `restore_outlasts_seals` | It had no verdict in one run at `f468f6b`, and held unchanged in a later one. Why its set-up can fail is not traced |
