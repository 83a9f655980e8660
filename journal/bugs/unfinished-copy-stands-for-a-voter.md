# Writes died beside an absent anchor and a copy that never ended

**Found by** [an independent, model-made test](../paths-review.md).

**How it showed.** All spot got 20 s of notice, on thin links. One of two anchors' nodes was paused from 9 s before the deadline until 2 s after. After `recover`, three confirmed writes were missing. One had been confirmed 7 s into the pause.

**Cause.** Three doomed voters [wait for a silent survivor](survivor-crashes-within-the-lead.md), but did not while any new copy was on its way. One was, to the other on-demand machine, and it could not end in time.

**Fix.** An unfinished copy makes up only for a silent learner, and not for a voter (`replica/survivors.go`).

**Cost.** In the last half minute, a shard whose staying voters are all silent takes no writes until one returns or a copy has caught up.

**Test.** `TestNoWriteIsSavedBesideAnAbsentVoterAndAnUnfinishedCopy` and a planted bug. On real processes the story then lost nothing in 3 runs of 3.
