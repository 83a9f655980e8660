# The last voter trimmed the log that its spare copy needed (open in part)

**Found by** `TestTheSecondCopyBecomesTheSpare` under other deals of the network's delays. It failed in 5 of 12, which is about one fleet in 75.

**How it showed.** A wave left one pool, and the lone voter died just after the deadline. Its spare copy lacked the writes of the last 9 s. That is more than the promise covers, but it is what the spare is for.

**Cause.** The second copy is dropped as a member while the voter that stays still follows. That voter led only 450 ms later. Meanwhile nobody asked it to keep the log, and a checkpoint trimmed it. The spare then needed a whole copy again, and there was no time.

**Fix.** A follower in the last pool keeps the log from that moment, as it would as the leader (`KeepForSpare`). None of the 12 deals fails now.

**Test.** `TestAFollowerKeepsTheLogForTheSpare`, with a planted bug.

## A slow handover

With the lead held up for 5 s, 18 of 60 fleets still lost the last writes. At 3 s none did. I had expected the second copy's order to lapse, but in both traces that I read the copy ended within a second of being dropped.
Nobody had ordered a spare yet, so it was stored as a member, told of its removal, and deleted.

**Fix.** The voter that stays orders the spare as soon as it sees the drop, whether it leads or not. That replaces the follower's own rule for keeping the log. A doomed leader also tells such a copy to stay. None of the 18 fleets fails now.

Another deal of the delays then showed an older bug. An order that came during the 3 ms in which the copy was being stored was refused, and the sender turned to a machine that had nothing. A copy that is being stored now refuses no salvage.

**Test.** `TestTheSecondCopyOutlastsASlowHandover`, with two planted bugs. The refusal showed only with `-timing 2`.

## What is left

If both copies end as members, before the planner has dropped either, one is deleted and fetched again as the spare. They must end within about 0.1 s of each other, or the leader must be held up meanwhile.
`TestOpenBugASecondCopyThatEndsAsAMemberIsThrownAway` shows it in 12 deals of 12.

| Option | Result |
|---|---|
| Turn the removed replica into the spare in place ([patch](follower-trims-the-spares-log.patch)) | It mends 4 deals of 8. In the one other that I read, the leader had ordered a third machine. It needs more special cases |
| Never drop the second copy while only its pool stays, so that it is the spare | Not built. It would delete the hand-over from member to spare. But a leader promotes any learner in its pool's place, and a member does not give up its room as a spare does |
