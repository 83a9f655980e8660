# A voter that woke alone served expired sessions

**Found by** a model tester of the core.

**How it showed.** The nodes lost each other while a gateway still reached them all, and one was paused for 9 s. Quorum reads then gave sessions that had been over for 5 s (`paused_voter_serves_expired_sessions`).

**Cause.** After a pause a node answers no read until its peers have told it the time. It took "I have asked nobody" for "there is nobody to ask", and it asks no peer that is silent.

**Fix.** It waits as long as its cell has any other machine.

**Cost.** A parked shard's last holder serves no read after a pause until it hears its peers again.

**Test.** `TestANodeThatWakesAloneServesNoReadUntilItHearsTheTime` served by a time 7.8 s behind without the fix.
