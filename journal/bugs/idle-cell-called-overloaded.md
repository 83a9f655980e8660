# An idle cell on late hosts was called overloaded

**Found by** the full fleet's run, and traced by a model tester on real processes.

**How it showed.** Nodes used 5% of a processor, and gateways refused 5 to 31% of the requests as overloaded.

**Cause.** Any delay over 40 ms counted as a queue, and shrank the window to eight calls. One late answer also gave a node a window of its own.

**Fix.** A trip that a silence of all nodes explains moves no window, and a delay must last. A window that stays at its floor is opened for a trial, and stays open if the delay does not rise.
[The design](../one-admission-control.md) has the options.

**Cost.** In a saturated cell of 64 gateways the median request takes about 100 ms longer.

**Tests.** `TestAnIdleCellBehindALateHostRefusesNothing`, `TestAPathThatStaysLongerIsSoonNoOverload`, `TestASmallerWindowIsKeptOnlyIfTheDelayFell`, `idle_cell_called_overloaded`, `idle_cell_on_harsh_hosts` and `fleet_in_small`.
