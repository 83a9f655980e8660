# A pipeline that had waited for its turn overwrote a later write

**Found by** a model tester, on real processes, within 20 minutes of [the fix that bred it](waiting-clients-refused.md). No release has it.

**How it showed.** Behind 650 busy clients, five `SET`s waited 8 to 18 s. Their connection had been lost, and they overwrote what their client had since written through another gateway.

**Cause.** A pipeline's hold began with its turn, and a bulk load's began anew whenever it had had no turn. A lost connection shows no close, so only the hold bounds a late write.

**Fix.** The wait is part of the hold, and nothing lines up again. Patient pipelines, which cannot be refused, do not pass through the intake.

**Cost.** Clients that wait are refused once their backlog outlasts a hold. To slow them further, a gateway would have to sound each waiting connection, as it does for patient commands.

**Tests.** `TestAPipelinesWaitForItsTurnIsPartOfItsHold` and `queued_pipeline_overwrites_a_later_write`.

**A second face.** The same tester had pipelines that waited for a down shard fill the intake, so that half of those for sound shards were refused. A pipeline now passes if the line has stood still for 0.4 s, and none is refused at once unless others are served whole or calls wait for a window
(`TestPipelinesThatWaitForADownShardHoldUpNoOthers`, `pipelines_on_a_down_shard_stop_all_pipelines`).
