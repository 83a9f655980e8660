# Three fast clocks of eight expired a key early

**Found by** a model-made sweep of fresh seeds of the simulation.

**How it showed.** In seed 772001042 a key went 13 s before its time.

**Cause.** The three restarted, cut off, on a stored table from before the cell had grown from five. In that table they were a majority.

**Fix.** A node saves its table at once when its majority grows.

**What else was tried.** See [agreed-time.md](../agreed-time.md#when-the-dead-stop-counting).

**Cost.** One more write to the disk at such growth.

**Test.** `TestARestartJustAfterGrowthCountsTheNewMachines`, which fails without that save.
