# Writes behind a failed one were applied (open)

**Found by** model-made tests of commands, and of recorded histories.

**How it showed.** `SET new` was refused for want of memory, and the `DEL old` behind it was applied, so both versions were gone. A pipeline of 3,000 `RPUSH`es across an outage left a list with a hole.

**Cause.** A failure reached only the commands that were in its lane at that moment. Those still in the socket, and those behind a refusal that never entered a lane, started afresh.

**Fix.** A failed write bans its tags on its connection (`conn/bans.go`). Just before its reply is written, the gateway notes how many bytes the kernel has received. The ban ends at the first read that begins past that, and at the start of a command.
So a retry that was sent after reading the reply is served. On a blind connection the place is noted only once input is calm, and the reply waits up to 50 ms for that. A batch stops after a failed write across shards.

**What the first fix broke.** A model-made test of it found that a shared connection with a standing backlog was never calm, so its bans lasted 15 s and more (`test/faults/late_writes/ban_outlasts_failure.py`).
The gateway now reads such a connection further ahead, until its client has no more to send, and keeps the pauses in what it has read. A failed lookup of a script also banned every tag, and now bans its own (`test/faults/late_writes/script_lookup_bans_all.py`).

**What else was tried.** Ending a ban at the first command that begins past its place, pause or none. `behind_failed_write.py` then lost a document in one run: its client had been held up in the middle of a `SET`, which was refused, and the `DEL` behind it was applied.
The gateway cannot tell a pipeline that goes on after a pause from a client that has read the reply.

**The second fix.** Input counted as calm below about 130 Mbit/s, so at 100 Mbit/s 60,000 of 100,000 `RPUSH`es behind a failed one were applied. The gateway now goes by where the gaps in the input fall, not by its rate (`conn/flow.go`).
A link cuts a stream within commands, within TLS records or after full packets. A client that has run out stops between commands. After such a cut, or 4 KiB of several commands at once, a ban ends only once the client has paused between commands for 250 ms in all.
A shared connection never pauses so long, so each such gap also counts for an eighth of that, or a 256th after a large burst. The failure's reply waits up to 0.5 s for the pause, so a retry is still served.
At first that wait ignored input that had been read ahead, and `ban_outlasts_failure.py` had refusals for 17 s.

**What the second fix broke.** A model-made test of it found that a shared connection with values of 100 KB stayed banned for as long as its traffic lasted: every cut within a value began the 250 ms anew.
The gateway now also weighs the time in gaps between commands against the time in cuts, and a lead of 250 ms ends a ban. A pipeline that a link cuts is idle within commands, so it gains no lead.

That left a shared connection that fills over half of its link. With 41 Mbit/s on a link of 52, all 1,226 writes from 3 s to 15 s after a failure were refused, where `805eb72` refused none.
`c052cc1` counted the cuts for a sixteenth if the client ran out of input again within 16 commands, and no write was refused on links of 44, 46 and 52 Mbit/s. It was undone: a pipeline that is written at between a half and 94% of its link's rate
then passes for a shared connection, and a write that is wrongly applied is worse than one that is refused.
Going by whether a gap is much longer than the cuts before it was built first, and failed: the input came in lumps of 64 KB, with 12 ms before the second and 8 ms after it.

**Why no rule is exact.** Take a client that sends A, is held up, and sends B, and one that sends A, reads its failure, and sends B as a retry. The gateway gets the same bytes at the same times, and the same acknowledgements, which the kernel sends whether or not anybody reads.
So a rule either applies the first one's B or refuses every retry on that connection for good. The second means closing it, which was weighed and not built: ioredis and Lettuce send what is unanswered again on a new connection, which applies the very writes that were refused,
and go-redis and redis-py send the whole pipeline again, which also applies its served writes twice. Every other caller on a shared connection would get a lost connection, as bad as `UNKNOWN`, for one clean refusal.

**What is left.** A client that pauses between two commands of a pipeline: for 250 ms, or at all if it has sent under 4 KiB at once. And one that writes whole commands more slowly than the gateway reads them, 256 large pieces in a row or with a lead of 250 ms, as a shared connection does.
Valkey too runs a write behind one that it has refused (`behind_failed_write_as_on_valkey.py`).

**Cost.** Callers that share a connection share its bans: for every tag, if a refused command's tags are unknown. A connection keeps a ban for as long as it fills half of its link, or never pauses for a millisecond at over 16 MB/s.
A write that fails at once in a pipeline of 4 KiB or more is answered 250 ms later, as are the commands behind it, and up to 0.5 s later while input goes on. A lone command's failure does not wait.

**Test.** `TestWritesBehindAFailedOneAreRefused`, `TestAWriteThatIsRefusedUnreadHoldsBackThoseBehindIt`, `TestARetryAfterReadingTheFailureIsServed`, `TestABanOutlastsInputThatStopsWithinACommand`, `TestABannedConnectionsPausesSurviveReadingAhead`, `TestAFailedLookupOfAScriptBansOnlyItsTags`,
`TestABanLastsWhileItsPipelineIsArriving`, `TestABanEndsOnAConnectionThatNeverPauses`, `TestAClientRestsIfItIsIdleMostlyBetweenCommands`; `test/faults/late_writes/behind_failed_write.py`, `behind_failed_write_on_a_link.py`, `ban_with_large_values.py`, `ban_with_values_in_pieces.py`.
`TestOpenBugAPauseInAPipelineEndsItsBan`, `TestOpenBugABanLastsOnASharedConnectionThatKeepsItsLinkBusy` and `ban_on_a_busy_link.py` show what is left.
