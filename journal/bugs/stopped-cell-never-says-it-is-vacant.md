# A cell that was emptied by `SIGTERM` stayed unavailable (open in part)

**Found by** a model tester, on real processes.

**How it showed.** All machines of one of two cells handed their shards over, and exited. Every key was served, but the status counted up to 55 of 48 shards, advised `recover`, and `wait` failed.

**Cause.** Only a cell's planner says that it is vacant, in a round every 2 s. Its nodes exited a quarter of a second after they were empty. `drain` waited for that word, but only if a cell had been added.

**Fix.** If no machine of its cell stays, an empty node runs on until the cell is vacant, or its notice ends (`node/farewell.go`). That row goes to all cells at once. `drain` waits for founded cells too.

**Cost.** Those nodes exit a few seconds later. A cell whose machines are all killed in those seconds is still missed, until a new machine joins it.

**Test.** `TestACellThatIsStoppedSaysThatItIsVacant` and its plant, and the check `stopped_cell_stays_unavailable`.
