# Tests of former selves, copies and stops

These changed when [copies stopped electing](../copies-never-elect.md).

| Test | Change | Why it is as strict |
|---|---|---|
| The checks and audits of old disks | They revert a disk in place, and no longer put a copy there | A copy can now be told, so it would test less |
| `TestAFormerSelfThatOutgrowsItsShard…`, `TestAVoterThatHasServedAFormerSelf…`, `TestAFormerSelfServesNoGateway…`, `former_self_wins.py` | They stop the reverted machines, and no longer expect the cluster to delete what those hold | They ask less of service, since both histories now halt. They also require that no true replica is lost, and that counters go on from their true values |
| `TestACopyOfAWholeCellGivesWayOnContact`, `copy_of_a_whole_cell.py` | The copies must not elect | They took that for given. Two variants in which the copies split or led are gone, and the open bugs' stories are added |
| `TestOfTwoGroupsThatServeAShardTheEarlierIsChallenged`, the tests that rank two histories, `former_self_restarts_six_times.py`, `images_halt_sound_shards.py` | Deleted with the code, or now a term | `TestTermClonesThatNothingTellsApart…` plays what the challenge was for |
| Three `TestOpenBug…` of waits after a reboot | They are `TestTerm…`, and fail if the shards elect | The wait is what keeps reverted disks safe |
