# In an upgrade from 0.9, half of a `MULTI` applied again

**Found by** a model that listed the known bugs. Two cells of the changelog had admitted it. [It had been fixed once](half-a-multi-in-an-upgrade.md), and that guard and its test were deleted with the formats that they named.

**How it showed.** `half_a_multi_beside_the_last_release` has both faces.

1. A `MULTI` of `SET` and `SETBIT` went through a new gateway to a leader of 0.9, which refused only the `SETBIT`. All 20 of 20 applied in part.
2. Every node was upgraded, and the gateway was not. A `MULTI` with a `RENAME` across tags, or a script with `redis.pcall`, paid an order though its outbox was full.

**Cause.**

1. Nothing said which commands an older node lacks.
2. A gateway runs short commands across shards by itself, on the rows that it has fetched. That of 0.9 did so by its own rule, in which a limit fails only one command. The nodes saw only the rows to be written.

**Fix.**

1. Each command has its least format (`command/formats.go`). The gateway and the Go client refuse to put one in a transaction before then, so `EXEC` gets `EXECABORT`.
   Alone such a command is still sent, since it then applies or fails whole, and works wherever the leader is new.
2. From format 9, fetched rows come with the cluster's format. An evaluator that does not know that format cannot decode them, and its gateway then has a node run the commands. Gateways of 0.9 and 0.10 already do that for any image that they cannot decode.

The table cannot rot as the last guard did: `TestEachCommandHasItsLeastFormat` compares every command and option with the manuals of both releases, which are generated from their tables.

**Cost.** At format 9 an old gateway takes one more round trip for a command across shards. Each fetch has four more bytes.

**What is left.** Until the cluster is at format 9, a node or gateway of 0.9 keeps its own rule on limits, as it did before the upgrade. A gateway of 0.10 beside nodes of 0.9 has no guard.

**Tests.** That one; `TestATransactionWithACommandThatOldNodesLackIsRefusedWhole`, and its twin in `client`; `TestAGatewayThatIsOlderThanItsClusterLeavesCommandsToANode`; and the script.
