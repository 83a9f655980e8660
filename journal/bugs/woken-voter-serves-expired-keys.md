# A voter that woke alone served expired sessions

**Found by** a model tester of the core.

**How it showed.** The nodes lost each other while a gateway still reached them all, and one was paused for 9 s. Quorum reads then gave sessions that had been over for 5 s (`paused_voter_serves_expired_sessions`).

**Cause.** After a pause a node answers no read until its peers have told it the time. It took "I have asked nobody" for "there is nobody to ask", and it asks no peer that is silent.

**Fix.** A node whose time trails answers only for shards that have no other voter. The terms say that those expire late.

**A wrong first fix** had it wait as long as its table listed any other machine. A second tester found that a cell's last machine then served no read again after one pause, since the table lists machines that are gone (`last_machine_stops_reading_after_a_pause`).

**Cost.** None is known.

**Test.** `TestANodeThatWakesAloneAnswersOnlyAsAShardsLastVoter`. Its first form served by a time 7.8 s behind without the fix.
