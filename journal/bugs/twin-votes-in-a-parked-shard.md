# Beside a twin, a parked shard's copies applied different entries (open)

**Found by** the simulation, in seed 3300007402 at `3a414cb`. It was one of 53,000.

**How it showed.** One replica had term 9 at index 79, and another term 8. The shard was sealed, so neither entry was a client's write.

**Cause.** Read from the trace, and not confirmed. The shard was parking from two voters on one, and that leader was cut off just as it left the joint configuration. It went on alone, as the only voter.
A twin of it ran on an old image, and was doubtful. The other voter still had the joint configuration, and was elected with the twin's vote, which seems to have counted because every voter of that configuration had answered.

**Fix.** None yet, and nothing has been tried. That an answer comes from each voter proves nothing if one of them is a twin that knows that another process was admitted in its place.

**Cost.** Either side could gain members and take writes that the other lacks.

**Test.** `TestOpenBugATwinsVoteElectsASecondLeaderOfAParkedShard`, which is expected to fail.
