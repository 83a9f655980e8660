# A cell that starts on fast clocks deletes live keys

**Closed by** [running time](../running-time.md). A downtime now counts only by the uptime, or by kernels that say that they are synchronized. `TestACellThatStartsOnFastClocksDeletesNoLiveKey`, `TestDowntimeCountsWhereItIsKnown`. The rest is as it stood before.

**Found by** a model-made review of [the fix for clocks that jump](clocks-jump-together.md), and shown in the simulation.

**How it showed.** All clocks are set five minutes ahead, and every node restarts at once. Keys with two minutes to live are gone.

**Cause.** No running node remembers the time, so the cell takes its clocks' word for how long it was down.

**Why it has no fix.** The nodes see the same disks, clocks and frames as after a true outage of five minutes, in which those keys must expire. Only something outside can tell the two apart.
Asking an operator after every outage would bring sessions back to life, and hold every lock, each time that the clocks are right.

**Test.** `TestOpenBugACellThatStartsOnFastClocksDeletesLiveKeys`, which is expected to fail. `TestKeysExpireWhileTheWholeCellIsDown` is its twin.
