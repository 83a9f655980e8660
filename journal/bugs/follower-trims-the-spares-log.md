# The last voter trimmed the log that its spare copy needed (open in part)

**Found by** `TestTheSecondCopyBecomesTheSpare` under other deals of the network's delays. It failed in 5 of 12, which is about one fleet in 75.

**How it showed.** A wave left one pool, and the lone voter died just after the deadline. Its spare copy lacked the writes of the last 9 s. That is more than the promise covers, but it is what the spare is for.

**Cause.** The second copy is dropped as a member while the voter that stays still follows. That voter led only 450 ms later. Meanwhile nobody asked it to keep the log, and a checkpoint trimmed it. The spare then needed a whole copy again, and there was no time.

**Fix.** A follower in the last pool keeps the log from that moment, as it would as the leader (`KeepForSpare`). None of the 12 deals fails now.

**What is left.** Only the voter that stays orders a spare, and only once it leads. If the lead takes over 2.4 s to reach it, the second copy's order lapses. And a copy that is stored as a member just after it was dropped is fetched again as the spare.
With the handover held up for 3 s, that lost the last writes in one run of eight, of up to eight fleets each. It has no test of its own.

**Test.** `TestAFollowerKeepsTheLogForTheSpare`, with a planted bug.
