# After a move out, READONLY said that the cluster follows another server

**How it showed.** After `export --follow --cut-over`, a write got `READONLY The cluster is following another server`. The cluster followed nothing, and the advice to wait for a cut-over was wrong. A region that had been cut over said the same.

**Cause.** A follow and a move out both shut the shards, and a request sees only that one bit. The text was older than the move out.

| Option | Why not, or why |
|---|---|
| A second bit in the shard's ledger | It changes the log's entries and the snapshots |
| Read the stage from the shard's row of its latest follow | That row lies at the shard's first hash, outside the request's tags. A script would stray to it, and a transaction would have to check its lock |
| **One text that names both causes** | It is always true, and the operator knows which applies |

**The trap.** A gateway leaves out a `GET` that directly follows a `SET` of its key, and makes it after all if a shut shard has refused the `SET`. It knew that refusal by its whole text.
With new words, it would have given that `GET` the error whenever a node of 0.9 answered. It now goes by the code `READONLY`.

**Cost.** A gateway of 0.9 still compares the old text. Beside new nodes, in a shut cluster, it gives such a `GET` the `READONLY` error in place of the value.

Tests, both seen to fail: `TestARefusalAfterACutOverSaysThatTheWritesHaveMoved` and `TestAGetBehindARefusedSetIsMadeAgainWhateverTheRefusalsWords`.
