# Slow commands in a pipeline were taken for stalls (open)

**Found by** a model-made test of the core, at `3913ea9`. It came with `6637f75`, a [fix for pipelines that meet several stalls](writes-outlast-hold.md).

**How it showed.** On an idle cluster, a pipeline had 12 `ZUNIONSTORE`s of half a second each. The fifth and all behind it got `UNKNOWN`.

**Cause.** After a slow call the gateway shortens the holds behind it, so that the client does not time out and send everything again. A second slow call used to end that. Since `6637f75` it counts as one more stall.

**Fix.** The table of commands marks those that may go through a whole collection. A second slow call with one of them ends the haste again.

redis-py, node-redis and ioredis name themselves, and send no pipeline again while its replies keep coming. So no slow call shortens their holds (`TestSlowScriptsAreServedToADriverThatTimesEachReply`).

**What is left.** With other drivers, slow scripts and transactions, and small requests with large replies on a thin link, are still taken for stalls. The error is honest, and they work one at a time.

**What else was tried.** Marking scripts too was built, and the open test passed. But `TestAPipelineOfSeveralStallsIsAnsweredBeforeItsClientResends`, with scripts in place of its `INCR`s, then took 3 s, at which a client sends it all again.
The gateway sees the same in both stories, so no rule of its own serves both. A stall need not take a second attempt: a leader that waits for paused followers looks to the gateway like one that computes. Only the node could say which, in a new field of its reply.
So that, like undoing `6637f75`, would let a client that resends count twice after two stalls, which is worse than an error.

**Cost.** A pipeline whose second stall meets a marked command can outlast a client's 3 s, as at `54dfc73`.

**Test.** `TestAPipelineOfBulkCommandsIsServedWhole`; `test/faults/pipelines/slow_commands_in_a_pipeline.py`. `TestOpenBugSlowScriptsInAPipelineAreTakenForStalls` shows what is left.

**Later.** A library's name [no longer changes anything](../patience-is-a-setting.md). Every client has the rule that go-redis had, and the name `patient` lifts it (`TestSlowScriptsAreServedToAPatientClient`).

**Later still.** On a busy node a command takes three times as long as its leader works on it, which again looked like a stall. The next command then left with too little of its hold.
Behind a stall, a command now also gets four times the work of the last batch (`TestSlowCommandsOnBusyNodesGetTheTimeThatTheLastNeeded`). So a stall beside slow commands can outlast a client's 3 s by that much.
With `MEMBERS=100000` the check still failed in one pipeline of six, as it did without the change. That failure was not traced.
