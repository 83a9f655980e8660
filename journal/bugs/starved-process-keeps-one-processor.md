# A starved gateway stayed on one processor, and a paused one took them all

**Found by** two model testers, of the limits and of speed.

**How it showed.** A gateway whose four processors were each shared with a busy program used half of one. It refused 41% of 14,000 requests a second, or answered after seconds (`starved_gateway_keeps_one_processor`).
A gateway that was only stopped now and then spent up to all of its time on several processors, at up to 60% more CPU.

**Cause.** The governor went by the processor time used in 10 ms. A thread that gets half of a processor never uses 80% of one. The backlog after any pause does.

**Fix.** [The governor asks whether work waits](../when-one-processor-is-too-few.md), and judges by processor time, so that pauses count for nothing.

**Cost.** A burst on a quiet host has one processor for about 120 ms, where it had 10.

**Tests.** `TestAStarvedProcessWidensOnceWorkWaits` and `TestTheBacklogAfterAPauseDoesNotWiden` play the new rule, and cannot run on the old. The script failed three of three before, and held three of three after.
