# A script that published through a gateway of 0.8 closed the subscribers of new ones

**Found by** a model tester, in real upgrades. It came with the serial in a listener's bell, and was never released.

**How it showed.** At format 7, with no fault, 300 scripts published through an old gateway. The subscriber was closed 300 times, and got nothing.

**Cause.** A gateway runs small computations itself. The old one wrote the bell with its first number alone, so the exchange seemed to have lost the listener's writes.

**Fix.** A shard that stages a bell with one number adds the rest of the stored one: the serial, and the mark of death. Only `_listen` clears those, and it is never staged.

**The rest of its kind.** Each row that changed since 0.8 was read against that release's commands.

- A token whose reply a restore withholds has the true reply behind its error. An old gateway would have taken that for the replies of its batch's next commands. An image now gets only the error. This was shown on the image, not on real processes.
- A message's turn is kept, since the log's elements are never rewritten.
- An exchange's sources and drops, and the rows of leases, cut-overs and arming, are written by nodes alone.
- An old gateway writes no record of a token's place, which new ones allow for.

**Cost.** One more lookup for each staged bell.

**Test.** `TestABellThatAnOldGatewayStagesKeepsItsSerial`, `TestNoImageHasAWithheldReply` and `test/faults/upgrades/old_gateways_script_closes_subscribers.py`. All failed before the fix.
