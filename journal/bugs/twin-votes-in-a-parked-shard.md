# Beside a twin, a parked shard's copies applied different entries

**Found by** the simulation, in seed 3300007402 at `3a414cb`. It was one of 53,000.

**How it showed.** One replica had term 9 at index 79, and another term 8. The shard was sealed, so neither entry was a client's write. Either side could have gained members and taken writes.

**Cause.** The shard was parking from two voters on one, and that leader was cut off just as it left the joint configuration. It went on alone. A twin of it ran on an old image, and was doubtful.
The other voter still had the joint configuration, and was elected with the twin's vote. A lone doubtful voter never counts, but that rule looked at both halves together, and each half by itself was unanimous.

**Fix.** The only voter of the incoming half must be admitted (`cluster/tally.go`). A lone outgoing voter needs no such rule: once others have the joint configuration, it can commit nothing without them.

**What else was tried.** Nothing.

**Cost.** If that voter loses power while the shard is in the joint configuration, the shard needs `recover`, as it would a moment later.

**Test.** `TestTheOnlyIncomingVoterMustBeAdmitted`. That seed fails at `e3da704`, and passes with this change.
