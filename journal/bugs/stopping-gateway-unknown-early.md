# A stopping gateway answered `UNKNOWN` while a leader could still take the write

**Found by** a model-made reading of the fix for [late writes](late-write-other-gateway.md).

**How it showed.** A gateway with `--hold 60s` got `SIGTERM` while its nodes were paused. It answered `UNKNOWN` after 13 s. When the nodes woke, they applied 10 of 10 writes.

**Cause.** A write's deadline did two jobs: it ended the attempts, and said how long a shard remembers the reply. The second keeps it from ever changing, so it had to cover the whole hold. A gateway must exit within 15 s.

**Fix.** Each attempt has an end of its own (`Request.Lapses`): 12 s after it is sent, and in a stopping gateway before that gives its writes up. A leader refuses one that has lapsed, and a gateway that still wants the write sends another with the same deadline.
A write that starts during the stop also has a hold that ends in time, which nodes of earlier releases obey too.

**What else was tried.** Nothing was built. Waiting for the deadline breaks the 15 s. Closing without a reply has libraries send the write again. A deadline of 12 s would end a long hold's retries there. A fence cannot be saved in a shard that is away.

**Cost.** Nothing at a hold of up to 12 s. With a longer one, a write that always needs over 12 s to reach its leader and be evaluated is no longer served, as one of 16 MiB at under 11 Mbit/s. Nodes of earlier releases ignore the field.

**Test.** `TestNoAttemptOutlastsAStoppingRouter`, `TestAWriteOutlastsAttemptsThatLapse`, `TestAnAttemptLapsesBeforeItsWritesDeadline`, `TestAStoppingGatewayFailsAWriteOnlyOnceItsAttemptsHaveLapsed`,
`TestAWriteThatStartsInAStoppingGatewayEndsBeforeIt`; `test/faults/late_writes/stopping_gateway_late_write.py`.
