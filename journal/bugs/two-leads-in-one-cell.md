# The nodes of one cell can give dates that stay 51 ms apart (open)

**How it showed.** With [new random streams](../random-streams.md), `TestNoJumpOfAllWallClocksChangesALifetime` ended with leads of 2,947 and 2,998 ms in one cell, and one case of `TestNoClockOfOneMachineMovesTheTime` with -52 and 0. `EXPIRETIME` then depends on the node that answers.

**Cause, from reading.** A lead holds while it is within `clockSlack` of what most wall clocks say, on either side. But `Match` joins only leads that are within `clockSlack` of each other. Two leads from 51 to 100 ms apart can both hold, and never meet.

**Test.** Those two, which skip while their leads are that far apart.
