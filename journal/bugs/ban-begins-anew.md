# On a deep shared connection, bans began anew by themselves

**Found by** `test/faults/late_writes/ban_outlasts_failure.py`, on starved processors.

**How it showed.** From 15 s to 30 s after a stall, `54dfc73` refused 961 to 4,460 writes for an earlier failure, in three of four runs. The rate fell slowly, and nothing else failed.

**Cause.** A refused write waits in the pipeline for its turn to be answered, which can be after its [ban](behind-failed-write.md) has ended. The next write on its tag was then refused for being behind it, and that began a new ban, as long as the connection's backlog.

**Fix.** A queued write is refused behind a failed one only while its tag is banned.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestARefusalThatWaitsItsTurnBeginsNoNewBan`. The script had no refusal in two runs beside one of those.
