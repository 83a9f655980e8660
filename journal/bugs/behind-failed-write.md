# Writes behind a failed one were applied

**Found by** model-made tests of commands, and of recorded histories.

**How it showed.** `SET new` was refused for want of memory, and the `DEL old` behind it was applied, so both versions were gone. A pipeline of 3,000 `RPUSH`es across an outage left a list with a hole.

**Cause.** A failure reached only the commands that were in its lane at that moment. Those still in the socket, and those behind a refusal that never entered a lane, started afresh.

**Fix.** A failed write bans its tags on its connection (`gateway/bans.go`). Just before its reply is written, the gateway notes how many bytes the kernel has received. The ban ends at the first read that begins past that, and at the start of a command.
So a retry that was sent after reading the reply is served. On a blind connection the place is noted only once input is calm, and the reply waits up to 50 ms for that. A batch stops after a failed write across shards.

**What the first fix broke.** A model-made test of it found that a shared connection with a standing backlog was never calm, so its bans lasted 15 s and more (`test/faults/ban_outlasts_failure.py`).
The gateway now reads such a connection further ahead, until its client has no more to send, and keeps the pauses in what it has read. A failed lookup of a script also banned every tag, and now bans its own (`test/faults/script_lookup_bans_all.py`).

**What else was tried.** Ending a ban at the first command that begins past its place, pause or none. `behind_failed_write.py` then lost a document in one run: its client had been held up in the middle of a `SET`, which was refused, and the `DEL` behind it was applied.
The gateway cannot tell a pipeline that goes on after a pause from a client that has read the reply.

**What is left.** Input counts as calm below about 130 Mbit/s, so on a slower link a ban ends within an unbroken stream: at 100 Mbit/s, 60,000 of 100,000 `RPUSH`es behind a failed one were applied (`test/faults/behind_failed_write_on_a_link.py`).
A stricter calm would keep a busy shared connection banned. One rule must serve both, and none has been tried.

**Cost.** Callers that share a connection share its bans: for every tag, if a refused command's tags are unknown. A connection that never pauses for a millisecond, at over 16 MB/s, keeps a ban until it does.

**Test.** `TestWritesBehindAFailedOneAreRefused`, `TestAWriteThatIsRefusedUnreadHoldsBackThoseBehindIt`, `TestARetryAfterReadingTheFailureIsServed`, `TestABanOutlastsInputThatStopsWithinACommand`, `TestABannedConnectionsPausesSurviveReadingAhead`, `TestAFailedLookupOfAScriptBansOnlyItsTags`; `test/faults/behind_failed_write.py`.
