# After a cell's loss, recover fenced only eight machines, and machines were wanted in a nameless pool

**Found by.** Model-made tests of recovery and the status.

**How it showed.** Run through a node that had just joined a lost cell, `recover` fenced 8 of 15 machines (test/faults/recover/recover_fences_eight.py). After such a recovery, machines were wanted in a pool with no name (test/faults/recover/nameless_pool.py).

**Cause.** A newcomer named the machines of its cell's row only once it had written that row itself, and until then the command saw the first eight. A machine that is fenced by its id alone has no pool, and was summed as one.

**Fix.** A node without replicas always names them. Such a machine makes no pool.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestANewcomerToALostCellNamesAllItsMachinesAtOnce` in `internal/core/node`, and `TestNoPoolIsToShrinkInAnOutageAndNoneIsNameless` in `internal/ops/admin`.
