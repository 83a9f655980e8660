# A leader took a member that it had not heard of for no survivor

**Found by** the simulation: seed 9257112103 at `0165adb7`.

**How it showed.** Three doomed voters acknowledged a write, while a learner that stayed had the shard without it. Had that learner crashed then, `recover` would have lost the write.

**Cause.** A machine of another cell had joined 0.4 s before, and the old leader had made it a learner. Notices then moved the lead to a voter whose table of machines did not list the newcomer yet.
`diskOutlasts` answered "no" for a machine without a record. So the leader saw no survivor at all, and had nobody to wait for.

The first guess was the third voter, which had been admitted 12 ms earlier. It was counted rightly.

**Its kind.** Three places read "unknown" as "gone": a member, a member that is being dropped, and an absentee that the configuration names. The last also meets a guest of another cell, whose record lapses after 30 s.
It needs no second cell: any configuration can arrive before the gossip about its members.

**Fix.** An unknown machine counts as one that stays and is silent, in that one function. Writes then wait until the leader has heard of it, or another survivor takes the log.

**What else was weighed.** A configuration could carry its members' records. That makes every entry larger, and a record can still be forgotten. The rule above needs no format.

**Cost.** In a wave that takes three voters, writes may wait for one round of gossip, up to 400 ms.

**Test.** `TestNoWriteIsSavedPastAMemberThatTheLeaderHasNotHeardOf`, which failed in three fleets of three, with two planted bugs. The seed passes on its own commit with the fix.
