# A long pipeline hung for 31 s, and was cut

**Found by** a model-made test of the documented limits.

**How it showed.** 200,000 `GET`s of 1 kB, written before any was read, got a reset after 31 s and no reply.

**Cause.** With 64 MiB of replies unread the gateway stopped reading, and the client read nothing until it had written everything. Reading 4 MiB ahead only moved that point.

**Fix.** While replies wait for the client, input is read ahead as far as memory allows, and not run. If that is used up and the client reads nothing for 5 s, it is dropped and logged.

**What else was tried.** At first the client was dropped whether or not its commands were being run. A model-made test of that fix had a pipeline cut that used to be answered (`test/faults/pipelines/moving_pipeline_cut.py`).

**Cost.** Such a client may hold three thirty-seconds of `--memory-mb`. One that is that far behind has 5 s to read on, where it had 30.

**Test.** `TestAPipelineIsReadOnWhileItsRepliesAreUnread`, `TestAPipelineThatIsTooLongToHoldEndsSoon`, `TestAPipelineThatIsBeingServedIsNotCut`; `test/faults/pipelines/long_pipeline_hangs.py`.
