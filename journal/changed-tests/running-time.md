# Running time

The agreed time, its ceiling and `trust-clocks` are [gone](../running-time.md), and so are the tests of their rules.

| Old | New | Why it is as strict |
|---|---|---|
| `trust_by_new_planner`: the command refuses, or else locks lapse | `new_planner_after_step_back`, without the command | A refusal no longer passes. The lock must lapse, and a date by the corrected clocks must have its TTL |
| `trust_with_bare_majority`, `unknown_after_trust`, the case `trust` of `one_clock_left_ahead` | `left_ahead_bare_majority`, `unknown_after_step_back`, the case `planner` | The same clocks, waits and verdicts. The cell now follows the clocks' date by itself |
| `restore_outlasts_seals` passed days by wall clocks and the command | It suspends all nodes, by their boot clocks | The same days and verdict. A key must now expire to show that they passed |
| `unknown_while_time_stands` needed a script's `TIME` to be ahead | That line of its set-up is gone | `TIME` is now right. The story and verdict are the same, and `TestAnAttemptLapsesThoughTheLogsTimeStandsStill` keeps a log that is ahead |
| `one_counter_jumps` waited for one node to lead | The node that leads most shards jumps. A third case is the year 2160 | The same verdict, and it always gives one |
| All of `cluster/clock_test.go`: medians, holdover, the ceiling, trust, `LifetimeStart`, and the open test of a clock left ahead | Four tests of the new rules there. `TestNoClockOfOneMachineMovesTheTime`, `TestNoJumpOfAllWallClocksChangesALifetime` | They drove types that are gone. Late frames, slewing, minorities and jumps are each tested again, and jumps now may not lengthen a lifetime either |
| `TestClocksThatJumpedRightly…`, `TestClocksThatWentBackRightly…`, `TestAPlannerThatStartsAfterAStepBack…`, `admin/clocks_test.go` | `TestNoJumpOfAllWallClocksChangesALifetime` | They drove the command. Lifetimes must now be right with none. **Weaker in one point:** after a hypervisor's pause of every machine, no command counts that time |
| `TestACellCreepsUpOnAJump…` allowed 1.3 s early | `TestACellDoesNotCreepUpOnAJump` | It allows 0.3 s, after the same ten minutes |
| `TestOpenBugACellThatStartsOnFastClocks…` | `TestACellThatStartsOnFastClocksDeletesNoLiveKey` | It fails instead of skipping. It waits 10 s first, for format 6 |
| `TestALifetimeIsNotCountedFromATimeThatTrails`, `TestADeadlinePassesThoughTheClocksHaveGoneBack` | `TestALeaderThatIsUnsureOfTheTimeTakesNoWriteYet`, and the unchanged story `wakeToALifetime` | A leader whose time may trail now takes no write at all |
| `TestADeadlinePassesThoughItsGatewayAndItsLeaderAreBothAhead` | `TestAWriteThatIsDatedAheadGoesBackToItsGateway`, unchanged | A leader's wall clock excuses no date any more |
| `TestAGatewaysFastClockSendsNoOthersWritesBack` was an hour ahead | It is as far ahead as a leader takes | Any more is refused. The slow write is still sent within that lead |
| `TestAMendedJumpDoesNotKeepSendingWritesBack` set a field that is gone | It steps the leader's time | The same writes and verdicts |
| `TestAScriptsTimeRunsOnThoughTheClocksHaveGoneBack` | `TestAScriptsTimeIsTheDate` | `TIME` follows the date. That no lock ends early by it is checked by `script_time_while_clocks_back`, unchanged |
| In the router's tests a step of the clocks moved the nodes' frames too | It moves only the router's wall clock | Frames carry running time. Clocks that went back must now cost no attempt, where one was allowed. **Weaker in one point:** nodes of the last release still send wall clocks, which only `clocks_in_an_upgrade` tests |
| `TestANewNodeSoonKnows…`, `TestANodeThatMayBeCutOff…` read fields that are gone | They read the new ones | The same limits |
| Five planted bugs in the old clock, and one in the router | Seven in the new, and the router's moved | Each was run, and caught |
| The first `dates_across_cells` and `clocks_in_an_upgrade` looked at locks after fixed sleeps, and failed in 3 of 6 runs at a load of up to 400 | They time each look against the write | A stall can no longer pass for an early expiry. They allow 0.1 s early and 0.5 s late, where they allowed 1 s or more early |
| `TestNodesUnderstandEveryCloud` wanted a named time to rest on the machine's clock | It wants the service's own clock to be read | The mock sends a `Date` header, as the test now checks |
