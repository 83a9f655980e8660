# The nodes of one cell can give dates that stay 51 ms apart

**How it showed.** With [new random streams](../random-streams.md), `TestNoJumpOfAllWallClocksChangesALifetime` ended with leads of 2,947 and 2,998 ms in one cell, and one case of `TestNoClockOfOneMachineMovesTheTime` with -52 and 0. `EXPIRETIME` then depends on the node that answers.

**Cause, from reading.** A lead holds while it is within `clockSlack` of what most wall clocks say, on either side. But `Match` joins only leads that are within `clockSlack` of each other. Two leads from 51 to 100 ms apart can both hold, and never meet.

A wider `Match` would not do. It takes the lead nearest to zero, so it would undo every real step of the clocks that is within its reach.

**Fix.** A node that has heard most of its cell takes the middle one of their leads, if steering can close the gap between that and the wall clocks. Only otherwise does it measure a lead of its own.

| Rule | Of 400 seeds, those with two leads 30 s after a step |
|---|--:|
| As it was | 74 |
| The middle lead, judged by the node's own measure of the wall clocks | 2 |
| The middle lead, judged by each machine's wall clock less its own time | 0 |

The first form failed at a step of 110 ms. Nodes' times differ by up to 50 ms, so some found the step within steering's reach and some did not. Each machine's own two clocks look the same to all nodes, so they all decide alike.
[Running time](../running-time.md) gave up that measure for choosing a *new* lead, and that stays so.

**Cost.** A step of 50 to 100 ms is now steered away, at half a millisecond a second, where it used to move the date.

**Test.** `TestACellAgreesOnItsLeadAfterAStep`, on 24 of those seeds. The two tests above no longer skip.
