# A shard has no leader, though one voter reaches a majority (open)

**Found by** a model-made test of the documented limits.

**How it showed.** Two voters were dead, a third had missed the last write, and the link between the two that had it was cut. Writes got `NOTAPPLIED` for all of the 40 s tried. No answer was wrong.

**Cause.** The only voter that reaches a majority has the shorter log, so it cannot win. The other two cannot collect three votes.

**Fix.** None.

**What else was tried.** Stalled voters once sent it the entries that it lacked. That [lost a write, and was reverted](../forwarding.md#a-hub-with-a-short-log). Relaying votes through it, which changes nobody's log, has not been tried.

**Cost.** The shard takes no write until the link is mended.

**Test.** `test/faults/hub_with_short_log.py`, which is expected to fail.
