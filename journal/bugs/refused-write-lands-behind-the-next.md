# A worker's refused write landed behind the next

**Found by** a model tester, on real processes. It came with [the fix that lets workers' writes wait](workers-quit-in-a-stall.md), and was never released.

**How it showed.** A worker's connection sent `RPUSH` to a full list, and `DEL`, while the nodes' replies were lost for 4 s. Both were confirmed, and the list held the pushed value.

**Cause.** The two shared a call, each with a token of the gateway's. A refusal for a limit spends no token, so that a client can try again. At the second try the `DEL` was replayed, and the `RPUSH` ran afresh, now with room.

**Fix.** The gateway's tokens start with `command.HiddenPrefix`, and a command's refusal spends those, whatever the command and the limit. Nodes of 0.8 record such refusals for every token, so this needs no format.

**The other outcomes that leave no record** were read through:

- A limit on a whole request ends its call there, or declines its batch, so nothing behind it has run.
  A reply that is too large to record is one of those.
- A transaction that is aborted, or whose `WATCH` has failed, is the last of its call.
- A shard that follows another server refuses all writes alike. While a cut-over opens the shards one by one, a write that a shut one has refused can still land behind a later one *on another tag*, if that batch's reply is lost too. That was not run.

**Cost.** Seven bytes for each such token, and a row for each refusal.

**Test.** `TestAWorkersWriteThatMetALimitDoesNotLandBehindTheNext`, its plant, and `test/faults/refused_write_lands_behind_the_next.py`. Both tests failed before the fix.

**Later.** The case of the cut-over was run at last, with pipelines of 2, 4 and 40 writes, and did not show (`TestAWriteThatAShutShardHasRefusedDoesNotLandBehindTheNext`). A short pipeline sends no later write before it has the refusal. In a long one, none landed while the first was refused.

That test could not have failed, since its gateway always recalled the transaction. It now also lets only the tries land. With a planted bug, by which a shut shard refuses only its own write, the first write then lands behind 39 later ones. The product passes.
The reason is that a refused write never shares a commit with an applied one. One shard refuses all of a call's writes alike. A shut shard fails its share of a transaction as a whole. And a pipeline in rounds sends nothing behind a patient write that has no answer. So this bug is ruled out.
