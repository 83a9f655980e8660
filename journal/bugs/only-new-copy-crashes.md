# The last writes died if a shard's only new copy crashed while it caught up

**Found by** reading, while fixing [the same for a voter](survivor-crashes-within-the-lead.md). A scripted story then lost over 200 acknowledged entries on each of three seeds.

**Cause.** There were two, and reading had found only the first.

1. Writes waited for a survivor only once it had caught up. While it replayed the log, writers could be ahead of it.
2. With that fixed, the story lost nearly as much. The planner drops a silent learner within seconds. Its leader then knew of no survivor at all, and took writes until the deadline.

**Fix.** Writes wait for a new copy from the moment that it has its snapshot. Every doomed replica remembers a survivor that was dropped while silent, and a leader counts it as away (`replica/survivors.go`).
Learners and voters are now treated alike, which removed two special cases.

**What else was weighed.** The leader could refuse to drop the learner. But the planner drops before it adds, so that would hold up the next copy.

**Cost.** If no other member stays, answers pause while the new copy replays what was written during its fetch. If it crashes with under 30 s left, writes are refused until the next copy has its snapshot.

**What it left.** A copy that crashed just after its fetch [lacked the writes made during it](copy-lacks-the-writes-of-its-fetch.md).

**Test.** `TestNoWriteIsSavedAheadOfTheOnlyNewCopy` and `TestNoWriteIsSavedBesideAnAbsentNewCopyAndAnUnfinishedOne`, with a planted bug for each cause.
