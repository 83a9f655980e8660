# Tests that changed with the floor of formats, and with the split of the replica

| Old | New | Why it is as strict |
|---|---|---|
| `test/upgrade` from five older releases | From `ce999f9` | The same steps. Older releases are no longer upgraded node by node |
| `last_old_node_away`, `last_old_node_rebooted`, `kept_for_last_given_up`, `old_node_stops_transactions`, `stale_table_stops_transactions`, `format_rise_refuses` and `old_node_deletes_standbys` began on `16adb7a` or `19472a2` | They begin on `ce999f9`, and wait for format 6 | The same faults, times and assertions. The last took standbys for the sign of the rise, and now asks for the format |
| `cjson_text_changes` upgraded from `16adb7a` node by node | With one stop of all | It is about the stored text, and still fails as an open bug |
| Tests in `node` and `planner` of a rise from format 2 to 3, or 3 to 4 | From 5 to 6 | The same assertions. `TestAnOldReleaseThatStartsAfterTheUpgradeChangesNothing` waits 25 s for the planner to change, not 5: from format 5 on a node that has just restarted does not plan for 20 s |
| The halves of tests in `command`, `backup`, `admin` and `node` that ran below format 5 | Gone | That behaviour is gone. The sweep's test plants the row that the old writer left. The backup's test of a refusal covers all three rules |
| `TestStandbysComeOnlyWithTheLastUpgrade`, `TestNoFenceIsInTheAtlasWhileThereIsAWayBack`, `TestAnOlderClusterMissesNoFlushThatBeganEarlier`, `TestAnOlderClusterRunsPipelinesInOrderAndNothingAcrossShards`, `TestTheDirectoryStaysReadableByTheSecondReleaseUntilTheClusterMovesOn` | Gone | Each tested a gate. `TestANodeStopsBesideAReleaseBelowTheFloor` and `upgrade_out_of_turn` test what replaces them |
| The store's crash workload raised the directory's format halfway | It does not | The format is raised at the start, which `precheck_test.go` checks |
| The test of `reads.Rounds` | Gone with the type | The stories of reads and their two planted bugs cover the rounds |
| Stories `bad_block_beside_a_standby` and `bad_block_beside_an_unfinished_standby`, the ends of four other `bad_block` stories, and the planted bug "a damaged voter goes although it is needed" | The four assert that the replica keeps its vote, and gives no wrong answer | They drove the deletion of a damaged replica, which no real disk reached. The simulation and the `bad_block` checks cover the mend |
