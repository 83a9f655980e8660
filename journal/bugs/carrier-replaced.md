# The only voter that reached the last machine was replaced, and the shard died

**Found by** `TestTheLastCopiesLeaveByAnyVoterThatCanSendThem`, when other changes shifted its timing.

**How it showed.** Every machine but one had notice, and only one voter could reach that. All copies were lost.

**Cause.** That voter had the shortest notice. Within a second a copy on another doomed machine took its place, and it deleted its rows. An offer must stand for 2 s.

**Fix.** A replaced voter stays a learner while its leader hears no machine that lasts (`mayCarry`). It goes on offering the shard.

**What it leaves.** If the leader hears a lasting machine that is full, the voter is removed as before. Keeping it then would bar its pool from a rescue.

**Test.** `TestTheLastCopiesLeaveByAVoterThatWasReplaced` fails on all three seeds without it.
