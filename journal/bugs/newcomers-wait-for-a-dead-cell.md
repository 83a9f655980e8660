# Newcomers waited for a dead cell's planner, and missed the next wave

**Found by** a model tester, on real processes (`test/faults/waves/newcomers_wait_for_a_dead_cell.py`).

**How it showed.** The first of three cells was reclaimed, and the others ten seconds later. Three machines that started in between never joined, and every key was lost.

**Cause.** Seeds left the choice of a cell to the first cell's planner until they took that for dead, after 14 s. Neither that wait nor [the other](newcomer-waits-for-its-cell.md) knew of a rescue.

**Fix.** While a cell that needs help has under three pools, both waits end after half a second.

**Cost.** Seeds may then choose without each other, so a burst of machines may be dealt less evenly.

**Test.** `TestNewcomersDoNotWaitForACellThatHasGone`, with a planted bug, and the check.
