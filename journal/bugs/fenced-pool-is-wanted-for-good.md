# A pool whose machines were fenced wanted one for good

**Found by** a model tester.

**How it showed.** Such a pool still wanted a machine after 18 minutes, which keeps `SpotkvPoolShort` firing.

**Cause.** A pool is listed while a cell's table has any of its machines. Those that are gone leave it after ten minutes, but fenced ones must stay.

**Fix.** The planner marks a fenced machine that has been silent for ten minutes, and the pools leave it out.
The tester saw the same of a drained pool, which was not traced. By the code, one is wanted while any of its nodes runs, and for ten minutes more.

**Cost.** None.

**Test.** `TestAFencedMachineIsBygoneOnceItsReplacementIsOverdue`, and `TestAPoolWhoseMachinesWereFencedLongAgoWantsNone`. It was not run on real processes.
