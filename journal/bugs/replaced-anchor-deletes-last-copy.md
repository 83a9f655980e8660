# A replaced anchor deleted the only copy that stayed

**Found by** [an independent, model-made test](../paths-review.md).

**How it showed.** One of two on-demand nodes was down for 9 s, so standbys replaced its 12 anchors. All spot then got 30 s of notice, on links too thin to copy. The node returned 2 s later with its disk, and 9 of 24 shards ended with no copy at all.

**Cause.** A removed replica was deleted once its shard saved writes without it, even on doomed machines alone. Both the leader and the planner told it so.

**Fix.** Both now also need a whole copy that lasts as long. The planner does not count a machine in the first second after its silence: in one seed of three the returning node planned, and had a report before it had the notices.

**What remains.** The kept copy is no member, so the shard needs `recover --accept-data-loss`, and lacks the writes since the node went down. Taking it back and sending it only the log would save those. That is not built.
A member that applies its own removal still goes at once.

**Test.** `TestAReplacedVoterKeepsTheOnlyCopyThatStays`, two planted bugs, and `test/faults/replaced_anchor_returns.py`, which found every shard in 3 runs of 3.
