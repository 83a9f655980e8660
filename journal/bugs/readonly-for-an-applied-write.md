# A patient write that had applied was answered with READONLY

**Found by** a model tester, on real processes.

**How it showed.** A gateway was cut off for 5 s, and a planned cut-over fell in that time. Up to 16 of 16 workers' `LPOP`s had applied, and got `READONLY`. Their jobs were in neither region, and with no worker.

**Cause.** The gateway repeated each write with its hidden token. A shut shard refused any write before it looked for the token.

**Fix.** A shut shard runs a `ONCE`, and refuses it only if it would change a row. So a token that it has gets its recorded reply, and a refusal proves that the write never applied.
Across shards the token may be fetched under locks. So a shut shard now takes a prepare too, and any write inside fails the whole share.

**Cost.** None was measured.

**Tests.** `TestAShutClusterRepeatsTheReplyOfAWriteThatHasApplied`, `TestNoTransactionCommitsWhileOneOfItsShardsIsShut`, and `readonly_for_an_applied_write`.
