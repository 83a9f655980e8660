# Standbys wait for a replacement that has already come (open)

**Found by** a model.

**How it showed.** In the planner's model a pool was replaced by one in another zone, started five minutes before. Two minutes after the notice, 23 of 24 shards still waited for replacements. All had their voters.

**Cause.** A machine counts as a replacement only if it joins after a loss.

**Fix.** None, and no code was tried. One that joins before looks like growth. To count it would have a wave after any growth build its standbys across zones, and then again.

**Cost.** Those shards lack a standby for up to ten minutes.

**Test.** `TestOpenBugStandbysWaitForReplacementsThatHaveCome`.
