# A write that was given up overwrote one that another gateway confirmed (a term)

**Found by** a model-made test of the documented limits.

**How it showed.** A gateway stood still for 20 s. Its client timed out, closed, and wrote through another gateway. On waking, the first wrote the old value: 5 of 5. Without a stall, a write could land up to a second after its `UNKNOWN`.

**Cause.** The gateway spared the close of the connection that it had heard last, however old, and counted a hold from when the router got to the call. A write's deadline was a second *after* its hold.

**Fix.** A close is spared only behind input that is under 100 ms old, and a connection's socket is looked at again before calls start if its last look is older than that. Input that waited a whole hold for a stalled gateway has its writes refused.
A hold counts from `Submit`. A write's deadline is 50 ms before its hold ends, and a write that may have applied is never answered `UNKNOWN` sooner, unless its caller has left or two nodes have failed under it and its fence is saved.

**The second fix.** A write that had left its gateway could still land for a whole hold, since nobody can recall it. So the leader now asks. Each attempt says when it was sent, and a leader that has taken a later one on its tag
[sends it back](../release-0.7/replication.md#writes-that-were-given-up). A gateway that is dead, or has seen the close, does not repeat it. In the cases `closed`, `killed` and `closed-blip`, 96 of 120 confirmed writes were overwritten before, and 0 of 120 after.
A [stopping gateway's `UNKNOWN`](stopping-gateway-unknown-early.md) has its own fix.

**The third fix.** The leeway was 10 ms, or one and a half times the median round trip. On starved processors the case `closed`, whose client waits only 20 ms, met that in up to 53 of 240 keys.
A write of up to 16 KiB now has 1 ms, whatever the load. With a client that waits 5 ms, 62 of 80 keys were overwritten before, and with 1 ms, 43 of 80. Both had 0 of 80 after, and so had three runs of `given_up_overwrites.py` on overloaded cores.
Dating a first attempt from its arrival in the kernel had been built before, left 33 and 40 of 240 beside those 53, and was not kept.

It costs further attempts. These are single runs with four gateways and five nodes, on four shared cores. Times varied too much to compare, and it has not been run across zones or at a cell's size.

| `SET`s | Sent back before | After |
|---|--:|--:|
| 3,200 connections, uniform keys | 0.01% | 0.4% |
| 3,200 connections, ten keys | 0.1% | 25% |
| 20 connections, one key | 0 | 4% |

**What is left of overwriting.** [The manual](../release-0.7/gateway.md#through-another-gateway) lists it. Each case ends a hold after the write started, at the latest.

- The two writes are sent within the leeway of each other, or the gateways' clocks differ by as much. No leeway closes that. The client's close takes time to reach the first gateway, and its next write may be confirmed meanwhile.
  The cluster then sees what it would if a second client had sent that write and the first still waited, in which case the first write must be served. Holding a tag while its leader asks the gateway would meet the same two runs.
- The write was sent back once, and so has more leeway. Without that growth, the write of `TestASlowPathToAHotKeyCostsOneMoreAttempt` was not served: each attempt of the farther gateway is sent back for as long as the nearer one writes.
- The write is large. With 1 ms for all sizes, 30 writes of 4 MiB on a busy tag took 82 attempts and offers in place of 30, on loopback. On a link that needs over half a hold for one, it would never be served. That was not kept.
- The gateway repeats the write because it has not seen the close. That is [the hidden close](hidden-close.md).
- A write that waits at its leader has [a fix of its own](overtaken-while-waiting.md).

**What is left for reads.** A read through another gateway can miss the write, which appears afterwards. That history is linearizable, since the write has no known end. A read leaves nothing at the leader that could overtake.
Attempts that lapse after 60 ms were built and run. `closed`, `killed` and `closed-blip` then passed whole, with 0 of 80 keys each, but `UNKNOWN-split` still had 40 of 40. It was not kept: a write that needs over 60 ms is then never served,
and with a life that grows at each refusal, a node with a queue of 60 ms would get every write twice, just when it is overloaded.

No rule for attempts can mend `UNKNOWN-split`, where the write is in a log already. Take a shard whose nodes are cut off from each other, and a gateway that reaches three followers. In one run the old leader has logged the write, and in the other it has not.
The three answer alike. If the read is served in the second run, it is served in the first, and misses a write that commits if that leader's links heal first. So only a shard that serves no read without a leader is free of it.

**What else was tried.** Cancelling the write at its shard was not built. A gateway that is dead or cut off sends no cancellation, and from any other it travels behind the write.

Having a request under which two nodes failed wait out its hold too. `TestARequestThatEndsLeadersStopsAtTwo` requires that to end promptly, so it [waits for its fence](harmful-unknown-early.md).

A leader at first also stopped waiting for a large write in its log at the new deadline, which failed `TestALargeValueHasItsWholeHoldAfterASuspend`. It waits a second longer, as it did.

**Cost.** A write is tried for 50 ms less. A gateway whose clock is behind a shard's has no spare second before its first attempt is restamped.
A write has about 10 more bytes on the wire, and a node 32 KiB more. One that is overtaken, or waits at a voter through its election, takes one more round trip. No stored byte changes, and earlier releases ignore the fields.

**Test.** `TestAGatewayThatStoodStillStartsNoClosedWrite`, `TestAWritesHoldCountsFromItsArrival`, `TestAWritesDeadlineHasPassedWhenItEndsAsUnknown`, `TestAHoldCountsFromWhenTheCallWasSubmitted`;
`TestAWriteThatWasOvertakenGoesBackToItsGateway`, `TestARepeatOfATakenWriteIsNotOvertaken`, `TestAGatewaysFastClockSendsNoOthersWritesBack`, `TestAnOvertakenWriteIsRepeatedOnlyIfItsCallerWaits`, `TestASlowPathToAHotKeyCostsOneMoreAttempt`;
`test/faults/late_writes/stalled_gateway_late_write.py`, `given_up_overwrites.py`, and the case `UNKNOWN` of `given_up_other_gateway.py`. Its other cases show what is left for reads, and are expected to fail.
`TestAWriteThatIsOvertakenWithinItsLeewayIsServed` shows what is left of overwriting. `given_up_overwrites.py` can still meet it, when a starved gateway sends a write late, and so is listed among the terms.
