# The gateways' secret could change hidden rows, and take another's replies

**Found by** a model-made reading of the project's records.

**How it showed.** In tests, a program with that secret wrote a follow's pact, a restore's marks, a shard's counts and stored scripts. Another spoke under a gateway's id, which makes its connection the way for that one's replies.

**Cause.** A gateway works out some transactions itself, and a shard staged whichever rows it sent. The commit's own command, and a follower's, were taken from anyone. All gateways share one key, so nothing tied an id to a process.

**Fix.** A shard stages only kinds of row that clients' commands write. It runs a commit's command only for a transaction, and a follower's only for an operator.
An id is now a digest of random text that the process puts in its certificate (`transport/deed.go`). Such ids have bits that no earlier release gives its own, so old gateways still connect.

**What else was weighed.** Letting the first connection keep an id. A gateway that redials would then wait for its dead connection to end, and another could be first at a new node.

**What is left by design.** The holder can change all data, with its tokens and messages, and can restore. Programs of 0.8 keep ids that another could take.

**Cost.** One comparison for each frame, and one for each staged row. It was not measured.

**Tests.** `TestAHolderOfTheGatewaysSecretCannotTakeAnothersID`, `TestAGatewayStagesOnlyTheRowsOfClientsData` and `TestOnlyACommitAppliesRowsAndOnlyAnOperatorFollows`.
