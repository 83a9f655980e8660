# Ending the input refused a whole pipeline

**Found by** a model's review of the design, and shown on real processes.

**How it showed.** 1,000 `SET`s followed by a half-close, as from `nc -N`, got 1,000 `NOTAPPLIED`. A hundred all applied, and Valkey applied 5,000.

**Cause.** The gateway took any end of input for a close, unless all the input had come in one read and nobody else had been heard.

**Fix** (`conn/halfclose.go`). Only a reply tells the two apart: a closed socket answers it with a reset. And after a half-close, a real close sends nothing. That is just a blind connection's state, so a half-closed one stays blind, and each batch of its writes is fenced and follows a probe.
This is only for an end within 100 ms of the input. One that finds a write in flight on a connection that is not blind is a close as before, since a client with a short timeout looks the same.

I first trusted the probe alone. But a proxy passes a close on as an end, and acknowledges replies until it finds its own client gone. A closed pipeline could then have overwritten a later write.
So no write of a half-closed connection starts on a tag that another connection has used since the end.

**What is left.** The gateway keeps those uses in 65,536 slots, so beside much other traffic a long pipeline soon seems to meet one, and its rest is refused.
The first write has no reply before it, and no byte can be sent that fits every reply. So it goes alone, and the pipeline is refused whole unless that write is small and new, and takes no job.
A batch that takes 0.4 s also ends the service. Every such refusal is `NOTAPPLIED`.

**Cost.** A client that has really closed behind a long pipeline can have its first write applied, as one with a short pipeline always could.

**Test.** `TestAPipelineIsServedAfterItsClientHasEndedItsInput`, `TestAClientThatHasClosedGetsOneWriteAtMost`, `TestAHalfClosedClientsWritesDoNotFollowItsLaterOnes` and `half_close_drops_writes`.
The simulation's sockets now tell an end from a reset, so its closes go this way too. One older test had to allow that first write: see [the changed tests](../changed-tests/half-close.md).

## On a busy gateway

Beside four clients that read as fast as they could, ten of ten half-closed pipelines of 5,000 `SET`s were cut short (`half_close_on_a_busy_gateway`). There were two causes.

- **The table of uses.** Any other key in a tag's slot counted as a use. A bucket now has eight places, each with 16 more bits of its tag, and a new tag takes the oldest place. So a false match needs eight other tags in one of 32,768 buckets since the end of input.
  The table has 2 MiB, where it had 0.5. To note a use of a random tag takes about 60 ns.
- **An end that finds a batch in flight** counted as a close, unless the connection was blind. On a busy gateway another connection's input has the end seen at just such a moment. It now counts as a half-close too if a whole window of commands is waiting, and the batch has several tags. A call on one tag is still given up at once.

I took the table for the only cause, and seven or eight of ten still failed with it mended. A line in the log at each hang-up showed the second. With both, 30 of 30 applied whole.

A pipeline of under 1,024 commands whose end comes after its first batch has begun still has only 100 ms for that batch.
`TestNoUseOfAnotherConnectionIsMissed`, `TestAHalfClosedPipelineIsServedBesideMuchOtherTraffic` and `TestALongPipelineIsServedThoughItsEndComesOnceItsFirstBatchHasBegun` are its tests.
