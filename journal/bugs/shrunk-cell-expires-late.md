# Keys expire late after half of a cell is lost and the rest restart

**Closed by** [running time](../running-time.md). The six count their downtime by their uptimes, and need no majority of the cell for that. `test/faults/shrunk_cell_expires_late.py` finds no late key. The rest is as it stood before.

**Found by** `test/faults/history.py`, in the mode `shrink` with seed 637975. `3913ea9` has it too.

**How it showed.** A cell of twelve lost six machines within half a minute, and the other six were killed and restarted. Locks then outlived their time by 3 s, and `SCAN` and `DBSIZE` counted keys that were due. No write was lost.

**Cause.** By reading: six of twelve are no majority of the clocks. Each node runs on from its last write, so the time that all were down is missing, as [the guarantees](../../docs/guarantees.md#where-the-promises-end) say.

**Fix.** None. The six cannot tell the others' loss from a partition, and to believe their own clocks at once would let a minority expire keys early.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `test/faults/shrunk_cell_expires_late.py`, which is expected to fail.
