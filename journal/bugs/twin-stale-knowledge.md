# A twin gave way on stale knowledge

**Found by** a model-made sweep of fresh seeds of the simulation.

**How it showed.** In seed 940403256 a process set its data aside for a twin that had died. In 940107046 one did so while two voters were cut off. Both shards needed `recover`.

**Cause.** It went by who had fallen silent, but a process that is outbid hears almost nothing.

**Fix.** It pings the twin and the cell, and gives way only on their answers.

**What else was tried.** See [one-voice.md](../one-voice.md#giving-way-on-stale-knowledge).

**Cost.** Twins that cannot reach each other both stay until they can.

**Test.** `TestANodeDoesNotGiveWayToATwinThatHasDied` fails if the twin need not answer, and `TestAVoterAsksTheOthersBeforeItGivesWayToItsTwin` if the voters need not.
