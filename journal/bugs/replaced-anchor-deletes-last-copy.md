# A replaced anchor deleted the only copy that stayed

**Found by** [an independent, model-made test](../paths-review.md).

**How it showed.** One of two on-demand nodes was down for 9 s, so standbys replaced its 12 anchors. All spot then got 30 s of notice, on links too thin to copy. The node returned 2 s later with its disk, and 9 of 24 shards ended with no copy at all.

**Cause.** A removed replica was deleted once its shard saved writes without it, even on doomed machines alone. Both the leader and the planner told it so.

**Fix.** Both now also need a whole copy that lasts as long. The planner does not count a machine in the first second after its silence: in one seed of three the returning node planned, and had a report before it had the notices.

That kept the rows, but the copy was no member. So the shard needed `recover --accept-data-loss`, and lacked the writes since the node went down.

**The deeper cause** was that the anchor was removed at all. It had three parts:

| Part | Fix |
|---|---|
| The planner waited for an absent standby only twice as long as a machine takes to fill, which is a moment in a small cell. A newcomer ended even that wait | An anchor is awaited for ten minutes, whatever its size, or until another machine joins its pool. A rescue may use its pool without dropping it |
| Where a copy replaced it, and not the standby, it was retired | It becomes the standby either way, also with standbys off |
| Only the leader kept the log for a silent member, and only in memory | Every replica spools what an anchor has missed, up to twice the shard's size |

It returns as a learner, takes the log, and is promoted by the steps that there were already. No quorum rule is new.

**Not built: giving a removed copy a new id.** It would be a new way for a replica to come into being, with its own argument against recoveries.
And it helps only if the log is still there, which nobody keeps for one that is no member.

**The price.** Those shards have no standby on spot for ten minutes, where a full-size cell waited two. An anchor that is still down when the last spot machine goes lacks what was written without it, as it must.

**A wrong guess.** The simulated story first failed on every seed with the fix in. Its shards were so small that ten seconds of log outweighed them, so a snapshot was rightly chosen, and there every snapshot takes an hour.

**Tests.** `TestAReplacedVoterKeepsTheOnlyCopyThatStays`, `TestAnAnchorReturnsByTheLog` (60 seeds of 60), `TestAnAnchorIsAwaitedButNotForEver`, a planted bug for each part,
and `test/faults/placement/replaced_anchor_returns.py`, which now allows no `recover` and no missing write. Before the fix it had 1 shard of 24 healthy.
