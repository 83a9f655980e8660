# One more fault stops a parked shard (a term)

**Found by** a model-made test of the documented limits.

**How it showed.** A shard was parked on two machines, and lost one. Another was parked on one, which lost power and returned intact. Neither served a read until `recover`, which for the second wants `--accept-data-loss`. No answer was wrong.
In a directed story the leader dies just as its proposal to park on itself reaches the other four. Their notices are withdrawn, and they still elect nobody.

**Cause.** One of two voters cannot tell the other's death from a partition. A lone voter cannot tell its disk from one of an earlier parking.
No order of steps helps the four. The one must go on alone once they vanish, so some last message of theirs lets it, and they cannot know whether that arrived.
If they could elect a leader after sending it, a partition at that moment would leave two. A further round only moves that moment.

**Fix.** None. It needs voters without rows, on machines that have no room for them, which is a new kind of member.

**What else was tried.** No code. Trusting a lone doubtful voter would let an old disk serve ([one-voice.md](../one-voice.md)).

The first of parking's two steps could be made to fail safely, by reading only: until the joint configuration is left, every commit has a majority of the old voters, so those could elect alone and go back.
That needs a quorum that the Raft library lacks, and a new legal successor. It would pass the test below, and close only the round of the first step: the same story with the second entry in flight is the case above. It was not built.

A voter that has died, and is not yet taken for dead, is not parked on: it must first [answer](parks-on-a-dead-machine.md). In the simulation it was killed at many moments from 1 s before parking to 0.1 s after,
as leader and as follower, idle and under load. With one voter to stay, the shard was lost only if it died once the configuration was committed, or in the last 2 ms before. With two it never was, while the tie-breaker lived.

**Cost.** The shard waits for the machine, or for `recover`.

**Test.** `test/faults/parked_then_one_fault.py` and `TestOpenBugAShardLosesTheVoterThatItIsParkingOn`, which are expected to fail. `TestAShardDoesNotParkOnAVoterThatHasJustFallenSilent` passes.
