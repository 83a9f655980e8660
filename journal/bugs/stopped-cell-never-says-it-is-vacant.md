# A cell that was emptied by `SIGTERM` stayed unavailable

**Found by** a model tester, on real processes.

**How it showed.** All machines of one of two cells handed their shards over, and exited. Every key was served, but the status counted up to 55 of 48 shards, advised `recover`, and `wait` failed.

**Cause.** Only a cell's planner says that it is vacant, in a round every 2 s. Its nodes exited a quarter of a second after they were empty. `drain` waited for that word, but only if a cell had been added.

**Fix.** If no machine of its cell stays, an empty node runs on until the cell is vacant, or its notice ends (`node/farewell.go`). That row goes to all cells at once. `drain` waits for founded cells too.

**Cost.** Those nodes exit a few seconds later.

**A second fix.** A cell whose machines were all killed in those seconds was still missed. The status now takes a silent cell for vacant if the others' healthy shards have every hash. It still waits out its timeout for that cell, and counts it again while any shard is degraded.

**Test.** `TestASilentCellHasNoShardIfTheOthersHaveAll`, `TestACellThatIsStoppedSaysThatItIsVacant` and its plant, and the check `stopped_cell_stays_unavailable`.
