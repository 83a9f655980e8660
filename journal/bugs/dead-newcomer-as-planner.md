# A dead replacement kept a wave without a planner, and shards were lost

**Found by** a model tester of the core, on real processes. Release 0.9 has it too.

**How it showed.** All six machines had notice. The first replacement joined and died, and two more joined on links of 12 Mbit/s. If the dead one had the lowest id, 24 to 41 of 64 shards needed `recover`, and up to 14 had no copy.

**Cause.** The two took the dead one for their planner. A machine that was never heard gets 2 s for its handshake, and a planner 0.75 s more. Offers of salvages wait only 2 s, which is meant to cover a change of planner. So salvages took the links.

**Fix.** For the choice of a planner, a machine that has never been heard counts for 0.75 s, if others answer meanwhile. The verdict on it keeps its longer time. The gap fell from 3 s to 0.8 s, and three runs of three kept every shard in service.

| Option | Verdict |
|---|---|
| Never follow a machine before it has answered | Every node that starts would plan for a moment |
| Take the seed's verdict with its table | The seed has none yet if the machine has only just died |
| A longer wait for offers | It delays every salvage that is needed |

**What is left.** Why the salvages then left some shards with no copy was not traced. The guess is that leaders, once they have a planner, fetch [salvaged shards again](offers-jam-the-rescue.md) ahead of shards that have none. Three planners that die in turn could still leave such a gap.

**Cost.** A node whose first connection to the planner takes over 0.75 s reports to another machine meanwhile, and then sends one more full report.

**Test.** `TestAMachineThatWasNeverHeardDoesNotKeepACellWithoutAPlanner`; `dead_newcomer_planner_strands_shards`.
