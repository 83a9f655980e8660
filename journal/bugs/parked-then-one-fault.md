# One more fault stops a parked shard (a term)

**Found by** a model-made test of the documented limits.

**How it showed.** A shard was parked on two machines, and lost one. Another was parked on one, which lost power and returned intact. Neither served a read until `recover`, which for the second wants `--accept-data-loss`. No answer was wrong.
In a directed story the leader dies just as its proposal to park on itself reaches the other four. Their notices are withdrawn, and they still elect nobody.

**Cause.** One of two voters cannot tell the other's death from a partition. A lone voter cannot tell its disk from one of an earlier parking.
No order of steps helps the four. The one must go on alone once they vanish, so some last message of theirs lets it, and they cannot know whether that arrived.
If they could elect a leader after sending it, a partition at that moment would leave two. A further round only moves that moment.

**Fix.** None. It needs voters without rows, on machines that have no room for them, which is a new kind of member.

**What else was tried.** Trusting a lone doubtful voter would let an old disk serve ([one-voice.md](../one-voice.md)), so that was not built.

Going back from the first of parking's two steps was built ([the patch](parked-then-one-fault.patch)), and not kept.
The four do elect a leader once. Its first entry commits the joint configuration, and it then steps down for want of the one.
In the patch it proposes the old voters again, and they alone commit that. The log is safe: this leader lacks the second step, so that has not committed, and every rival still needs a majority of the old voters.

The open test then passes, as do the simulation's package and 300 seeds from 7320000, all run together with the first patch for [resuming a fetch](../resuming-a-fetch.md). No planted bug was run.
On one seed, with a network delay of 1 ms, the leader was cut off at 17 moments after its proposal had reached the four:

| Cut off after | The four | The one |
|---|---|---|
| 0 to 0.25 ms | Go back, and save a write | Has not applied the first step |
| 0.5 to 1.25 ms | Go back, and save a write | Has applied it, and by its configuration they are no quorum |
| 1.5 to 4 ms | Hold the second step, and have no leader 5 s later | Is the only voter from 2.75 ms |

So it closes one round trip, and would pass the test while the bug stays. From the second step on, the argument under Cause applies.

It also adds a worse bug. Given only the one's configuration of the middle row, `recover` judges that nothing is lost, though the four have saved a write. A unit test in the patch shows that.
That can be mended, and was not: whatever asks whether others could have gone on must count the old voters alone. `couldHaveMoved` and the planner's `lives` ask it too.

A voter that has died, and is not yet taken for dead, is not parked on: it must first [answer](parks-on-a-dead-machine.md). In the simulation it was killed at many moments from 1 s before parking to 0.1 s after,
as leader and as follower, idle and under load. With one voter to stay, the shard was lost only if it died once the configuration was committed, or in the last 2 ms before. With two it never was, while the tie-breaker lived.

**Cost.** The shard waits for the machine, or for `recover`.

**Test.** `test/faults/waves/parked_then_one_fault.py` and `TestOpenBugAShardLosesTheVoterThatItIsParkingOn`, which are expected to fail. `TestAShardDoesNotParkOnAVoterThatHasJustFallenSilent` passes.
