# One shard of the full fleet stalled for 15 to 17 s

**Found by** a model, in [the full fleet's run](../the-last-runs.md). Its logs were not kept. **Which of the causes below was that stall's is not known.** None of them was reproduced on real processes, and each has a deterministic test that fails without its fix.

## A leader that holds writes for 16 s

A leader that hands over holds its writes while it waits for its successor. Each stage gets two thirds of the suspicion timeout, which doubled with each failed attempt, up to eight times.
Just after a machine's own pause that timeout is 3 s for a moment, and a stage's end is fixed when it begins. That makes 16 s. If the order to campaign is then lost, as it is when the pause has broken the connection, nothing ends the wait.
The leader answers every roll call meanwhile, so no voter takes over.

This fits best: one shard, all of its gateways, the length, and second 60, when starved machines began to be emptied. It takes three failed attempts, a pause and a lost message, which would be rare among 200,000 shards, but not absent.

**Fix.** Failures stretch a stage to one second at most, and add nothing to a timeout that is longer. So the worst stage is 2 s. `TestALostOrderToCampaignHoldsWritesForLessThanTheirHold` shows it.

A campaign had the same fault: one that began just after a pause was repeated only after 3 to 8 s. While a request waits, it now goes by the present timeout (`TestALostPreVoteIsRepeatedAtThePresentPaceIfARequestWaits`).

## Wrong verdicts that last

- **A node pinged its silent machines in turn,** five a second. After the loss of 31, one that had only paused waited six seconds. The one that is due for the greatest share of its silence now goes first (`TestAMachineThatHasPausedDoesNotWaitBehindALostPool`).
- **A gateway paid for those pings from a budget that a congested cell may leave empty.** One ping in each quarter of a second is now free, and a node's return has all pinged that fell silent with it (`TestAWrongVerdictEndsThoughTheBudgetStaysEmpty`, `TestOneNodesReturnEndsTheVerdictsOfTheGatewaysOwnOutage`).

## What was tried on real processes

A model tester had named two timers that reach 15 s after a pool's loss: the gateway's rechecks, and the wait before a dial. Both grow only with a peer's own silence, so a pause of 3 s cannot reach them.
These runs had 32 dead machines, and cut hosts off for 2.3 to 3.5 s, which breaks their connections. All are of the program before the fixes.

| Cut off | Beside | The longest request, s |
|---|---|--:|
| One node or gateway at a time | | 3.8 |
| Two | Links that stand still for 30% of the time | 5.6 |
| A gateway of 37 nodes | The same | 4.8 |
| Ten of 25 nodes | 15% | 4.7 |
| One node at a time, for 100 s | 15%, and a third of the processor time stolen | 0.7 |

So service returns up to 2 s after a link does, and no stall lasted. The fixes did not change the third and fourth rows. Most of that time is probably a dial that began in the outage.
Two runs that drained late leaders and froze their successors did not meet the three failed attempts.

A report now gives the last error of its longest stall, so that the next one can be traced.
