# A link that failed one way just after a delay cost requests

**Found by** a sweep of the simulation: seed 17995139204178 at `61b0204f`.

**How it showed.** A gateway reached only one voter, which heard the leader and was not heard by it. That voter passed requests into the cut for over 4 s, and a read got `NOTAPPLIED`.

**Cause.** A machine that sends frames and no Pong got ten times its own suspicion timeout. The whole cell had just been slow, and that machine's last round trips were still from then. So it got 9 s, and not 1.5.

**Fix.** Its own timeout counts once, and the cell's present one nine times. A machine that says it is slow keeps all ten.

**Cost.** One whose round trips alone are long is given up sooner, if no Pong comes for 1.35 s beyond its timeout.

**Test.** `TestALinkFailsOneWayJustAfterItWasSlow`, which failed before. The seed passes with the change.
