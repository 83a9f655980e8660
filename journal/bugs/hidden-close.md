# A closed connection's writes overwrote later ones (a term)

**Found by** a model-made check of recorded histories (one large `SET`), and earlier fault tests (long pipelines).

**How it showed.** A client closed its connection, wrote the same key on another, got `OK`, and read the old value. At 19472a2 one `SET` of 300 KB did it with no fault.
Reading ahead then made both scripts pass, but closing at a random moment of a 22 MB pipeline still lost a write in 12 of 150 tries, and 5 of 150 unordered.

**Cause.** A close waits behind input in the client's kernel, and the gateway went by single glances at its own socket:

1. A socket that was empty for a moment passed for the end of a pipeline, though its sender only had yet to hear of the room.
2. Only a connection's own reader noticed a backlog. Another's command, read first, overtook the writes in flight.
3. A reply counted as a probe even if it had left before the next writes were fenced. A first batch had no probe at all.
4. A queue could be fenced for one call and then start as a batch.
5. A reader spared its own close even when that had come behind earlier reads.

**Fix.** A connection is *blind* from when anybody sees a backlog until its input has been calm for two round trips and 1 ms (`conn/blind.go`). The `epoll` set reports new input too, once for each arrival,
so every reader finds the others' backlogs (`look.go`). A blind connection's writes are fenced first, and start after a sign of life from after that: replies that had yet to leave, calm, or more input than a closed socket holds.

**What else was tried.** To trace the losses, the fixes of causes 1, 2 and 3 were undone one at a time, in one run of 150 tries for each case. Unordered pipelines of 22 MB then lost a write 2, 1 and 1 times.
Beside them the code before had 6 ordered and 1 unordered, and the whole fix none. Causes 4 and 5 are from reading. No other design was built.

A gateway that has [no memory to read ahead](hidden-close-without-memory.md) has a fix of its own.

Ordering writes by their arrival was built and run: a connection whose call had taken 100 ms fenced all its writes, queued ones too, until they were answered. `close_held_back.py` went from 5 of 5 keys overwritten to none.
But with a proxy that also held the write back for 1.5 s, it was 5 of 5 again. And a write to a healthy shard took 2.25 s in place of 5 ms, because another connection had one on its key queued behind a shard that was away.
One shared connection would so spread any shard's outage to every hot key. It was not kept.

**What cannot be fixed.** In one run a client sends `SET k old` to a proxy, closes, and gets `OK` for `SET k new` on another connection. The proxy passes the first write on after that, and the close later still.
In the other, a second client sends `SET k old` after that `OK`, and waits. The gateway gets the same bytes at the same times until it has to answer. It must drop the write in the first run, and apply it in the second.
The old write starts no later than the close arrives, or the writes before it on its connection end, and lands within a hold of that.

**Cost.** A write or pipeline with a backlog of 16 KiB starts about 1 ms and two round trips later. Looks take turns under one lock. A client that ends its input behind a write of over 16 KiB gets `NOTAPPLIED`.
[What is left](../release-0.7/gateway.md#closed-connections).

**Test.** `TestAnotherReaderFencesTheWritesInFlightAheadOfABacklog`, `TestNoWriteStartsUntilTheClientIsKnownToBeThere`, `TestABacklogHoldsWritesBackUntilInputIsCalm`, `TestACloseBehindALargeWriteCounts`;
`test/faults/late_writes/large_write_closed.py`, `closed_pipeline.py` and `closed_at_random.py`, which now has 0 of 150 in each case.
`close_held_back.py` shows what is left behind a proxy, and is expected to fail.

## A socket that the gateway had closed

On a crowded machine `closed_at_random.py` still lost a write, unordered: in 2 of 500 tries at `f468f6b`, and 1 of 500 with trains and ticks.

When a write of replies failed, the writer closed the socket, and only then told the connection. In between, the kernel's figures for it read as zero.
A probe took that for replies that were all acknowledged, and started the next writes. The connection is now told first, and a socket that is closed at this end counts as closed.

The cause is from reading. With a pause of 2 ms put in before the connection is told, the old code lost a write in 3 of 150 tries, and the new in none of 150. Without one, the new lost none in 1,200.
`TestWritesAreGivenUpBeforeABrokenSocketIsClosed` and `TestASocketThatTheGatewayHasClosedCountsAsClosed` fail without the fix.
