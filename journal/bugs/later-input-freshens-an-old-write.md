# After a gateway's pause, later input made an old write look new

**Found by** a model tester, on real processes.

**How it showed.** A gateway stood still for 8 s with a `SET` in a socket. Another caller's `GET`, or TLS's closing record, came on that socket just before it woke. The old `SET` then overwrote a value that had been confirmed through another gateway.
After a pause of 1 s, a pipeline's client also seemed to have waited 2 s in place of 3, so its resend was not recognized, and counted twice.

**Cause.** The gateway took the input's age from the kernel, which knows only when the latest bytes came. An idle connection has no turns, so it could not tell a pause from a quiet time.

**Fix.** The gateway has a heartbeat, four times a second (`conn/heartbeat.go`). For 0.4 s after a gap, input on a socket that has not been emptied since is as old as the gap. After a gap of 3 s its ordinary writes are refused. After any gap, no close is passed over, and a client's wait counts from the gap's start.

**What that broke.** Gaps in a row were added up without end, so a gateway that ran for 100 ms in every 650 refused half of all writes. Now a gap counts only with the one before it (`TestShortPausesInARowMakeNoWriteOld`, `throttled_gateway_refuses_all_writes`).

**Cost.** Four wake-ups a second. A write that comes in the last moments of such a pause, or just after it, gets `NOTAPPLIED` too.

**Test.** `TestLaterInputDoesNotMakeAnOldWriteNew`, `TestAnIdleTimeIsNoPause`, `TestAPipelineThatWasReadLateIsKnownWhenItIsSentAgain`, `later_input_freshens_an_old_write` and `late_read_hides_a_resend`.
