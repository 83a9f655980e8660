# Commands across tags did not know that the feed was on, or that the cluster was shut

**Found by** a model tester, on real processes. It had two faces.

**How it showed.** A script set an order, and pushed its name on a list of another tag. With a list of 5 MB each such write added 4.2 MB to the feed. With 20 MB every segment had a gap.
And after a cut-over, the first region confirmed 16 of 20 log-out scripts whose sessions lived on in the second.

**Cause.** Such commands run on an image of the shards' rows, often in the gateway. The image carried the shards' setting for events, and nothing else. So no edits were noted, and the commit took the whole key.
A run that found nothing to change staged nothing, so no shut shard was ever asked.

**Fix.** Each shard's part of an image says whether it is feeding, and whether it is shut. The flags are high bits of the field for events, which older releases cut off. So they need no format.

**Cost.** None was measured. Gateways of 0.10 keep both faults until they are upgraded.

**Tests.** `TestAPushThatTheGatewayRunsShipsNoCollection`, `TestAShutClusterRefusesAScriptThatFindsNothingToChange`, `small_write_makes_a_gap` and `shut_cluster_confirms_a_write`.
