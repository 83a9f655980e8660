# A write that was given up overwrote one that another gateway confirmed (open)

**Found by** a model-made test of the documented limits.

**How it showed.** A gateway stood still for 20 s. Its client timed out, closed, and wrote through another gateway. On waking, the first wrote the old value: 5 of 5. Without a stall, a write could land up to a second after its `UNKNOWN`.

**Cause.** The gateway spared the close of the connection that it had heard last, however old, and counted a hold from when the router got to the call. A write's deadline was a second *after* its hold.

**Fix.** A close is spared only behind input that is under 100 ms old, and a connection's socket is looked at again before calls start if its last look is older than that. Input that waited a whole hold for a stalled gateway has its writes refused.
A hold counts from `Submit`. A write's deadline is 50 ms before its hold ends, and a write that may have applied is never answered `UNKNOWN` sooner, unless its caller has left or two nodes have failed under it and its fence is saved.

**What cannot be fixed.** A client that closes after its write has left the gateway, or whose gateway dies, has a request on its way that nobody can recall: the leader may be paused with it in its socket, or the gateway cut off.
The second gateway's write is, to the leader, just another client's. To order the two takes a token from the client, or delaying every write by a hold. The bound is now one hold from the start of the write.
Cancelling the write at its shard when the close is seen would not change that bound. A gateway that is dead or cut off sends no cancellation. From any other it travels behind the write, on the same connection,
and nothing orders either with the second gateway's write: a leader may take that one, then the old write, and then the cancellation.
An entry in a cut-off leader's log overwrites nothing, but can appear after a read without it. Ending that would take away reads from a shard without a leader.

**A stopping gateway** gave up its writes after 13 s, and answered `UNKNOWN` before their deadlines. A write that starts during the stop now has a hold that ends before that (`TestAWriteThatStartsInAStoppingGatewayEndsBeforeIt`).
One that was sent earlier, under a `--hold` of over 13 s, has its deadline already, and the gateway must exit before it (`TestOpenBugAStoppingGatewaysUnknownPrecedesTheDeadline`). Closing in place of a reply would have libraries send it again.

**What else was tried.** Having a request under which two nodes failed wait out its hold too. `TestARequestThatEndsLeadersStopsAtTwo` requires that to end promptly, so it [waits for its fence](harmful-unknown-early.md).

A leader at first also stopped waiting for a large write in its log at the new deadline, which failed `TestALargeValueHasItsWholeHoldAfterASuspend`. It waits a second longer, as it did.

**Cost.** A write is tried for 50 ms less. A gateway whose clock is behind a shard's has no spare second before its first attempt is restamped.

**Test.** `TestAGatewayThatStoodStillStartsNoClosedWrite`, `TestAWritesHoldCountsFromItsArrival`, `TestAWritesDeadlineHasPassedWhenItEndsAsUnknown`, `TestAHoldCountsFromWhenTheCallWasSubmitted`;
`test/faults/stalled_gateway_late_write.py`, and the case `UNKNOWN` of `given_up_other_gateway.py`.
