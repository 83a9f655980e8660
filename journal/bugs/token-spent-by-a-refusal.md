# A refusal used up a token

**Found by** a model tester of the gateway and the Go client, on real processes.

**How it showed.** `ONCE t RPUSH` on a full list got the limit's error, and got it again after the list was deleted. So did a string's limit, a script's steps, and `NOSCRIPT` inside a `MULTI`.
The Go client put its token on a transaction of reads, which then gave old values, and a write `TOKENUSED`. In a shut shard, a pipelined `GET` got the `READONLY` of the `SET` before it.

**Cause.** Every error was recorded as the token's reply, but for those of limits on a whole request. Nothing told a command's outcome from a reason for not running it.
The gateway leaves a `GET` behind a `SET` out of the call, and took any error of the `SET` for that of the key.

**Fix.** Limits and `NOSCRIPT` are a type of their own, `resp.Refusal`, which is never recorded. A script that fails just after a refused call counts as refused. One that catches the error and returns has run.
In a transaction with a token a refusal fails all its commands, since a repeat could otherwise neither run the refused one nor skip the rest.
The Go client adds its token only if some command writes. The `GET`, and the reads behind it, get another call.

**Cost.** Such a transaction no longer applies its other commands.

**Test.** `TestARefusalLeavesItsTokenUnused`, `TestATransactionWithATokenAndAnUnknownScriptDoesNotRun`, `TestAScriptThatCatchesARefusalHasRun`, `TestATransactionOfReadsCarriesNoToken`,
`TestAGetBehindASetThatAShutShardRefusesReadsItsKey`; `test/faults/transactions/token_spent_by_limit.py`, `token_spent_while_following.py`.
