# `CLIENT KILL` missed most gateways, and reported success

**Found by** a model tester, on real processes.

**How it showed.** The planner's node paused for 3 s. A `CLIENT KILL` then replied with a count, though 5 to 7 of 8 healthy gateways had never run it.

**Cause.** The switchboard took a gateway for gone 3 s after its last report, and counted its own pause as the gateway's silence.

**Fix.** A gateway is gone only once the board has heard others for 3 s on end without it. An asker's repeats provide that. So it makes no difference whether the board stood still or was cut off.
To begin again after every silence, as a new board does, was not taken: a lone gateway reports every 2 s, so every question would have waited 3 s.

**Cost.** With few gateways, the first question within about 40 s of a gateway's end takes 3 s.

**Test.** `TestABoardCountsNoSilenceOfItsOwnAgainstAGateway` and `woken_planner_omits_gateways`.
