# The last voter trimmed the log that its spare copy needed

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

## Both copies end as members

If both copies ended before the planner had dropped either, one was deleted and fetched again as the spare. They had to end within about 0.1 s of each other, or the leader had to be held up meanwhile.

**Fix.** In the only pool that stays, a removed replica is not deleted. It becomes a salvaged copy where it is (`dispose` in `replica/removal.go`), which goes by the rules of any other: it follows the voter's log, gives up its room, and is deleted once no spare is needed.

There were two more causes, each of which hid behind the last:

| With | Deals of the held-up leader that lost writes | Cause of the rest |
|---|--:|---|
| Nothing | 12 of 12 | |
| The replica turned into the spare | 7 of 16 | The order for the spare comes in the same frame as the removal, and is read first. The member refused it, so the voter turned to a third machine |
| And a dropped member that does not refuse | 7 of 16 | The new voter had trimmed its pledged entries before any append told it to keep them. It then led, and its log began one entry after the other copy's end |
| And a new member that keeps its pledged entries until its leader speaks | 0 of 24 | |

At first a member kept from refusing only while it had a leader. One fleet in 120 then still lost writes, where the copy was stored 2 ms before its removal. None of 300 does now, with copies that end within 0.15 s of each other.

| Option | Result |
|---|---|
| Turn the replica into the spare when the order comes | It mended 4 deals of 8, and had to keep the removed replica until then |
| Never drop the second copy while only its pool stays | Not built. A leader promotes any learner in its pool's place. A standby in its voter's pool would not be promoted, and gives up its room, so it might replace spare copies altogether. That changes the planner's rules for standbys |

**Test.** `TestASecondCopyThatEndsAsAMemberBecomesTheSpare`, with a planted bug, and `TestCopiesThatEndTogetherLeaveASpare`.
