# A large value crosses a thin link twice (open)

**Found by** sweeps of the simulation, with a value of 1 MiB and links of 13 to 130 Mbit/s. No answer was wrong.

| Seed | Commit | How it showed | Cause |
|---|---|---|---|
| 17995132732447 | `7c8354ba` | The write got `UNKNOWN`, and committed just after its hold | A voter was catching up, and the writers' allowance was smaller than the value. The leader held it for 200 ms, and refused it. The link had no time for a second crossing |
| 17995113573158 | `019bb861` | It crossed a link twice | A member that was catching up got it again through a relay |
| 17995259204114 | `676c9406` | The same | Every machine had just been slow, and relays were behind. Two members were sent entries both directly and through them |
| 17995139205607, 17995100970006 | `61b0204f`, `0b9cb8f1` | A live machine was briefly taken for dead | The planner moved the leader while a member still lacked the value. In the first, both leaders then sent it to the standby, and its Pongs queued behind them |

The allowance is at least four times the log's memory, which these seeds make very small.

**What was tried.** On paper, keeping a refused body until the member has caught up: that takes memory from other shards for as long as a snapshot lasts. And putting off a leader's move while any member lacks a large entry: steady large writes would then pin a hot leader.

**Test.** `TestOpenBugALargeValueWaitsForAVoterThatCatchesUp` shows the first two. A directed story of the last did not fail on 8 seeds, and was not kept.
