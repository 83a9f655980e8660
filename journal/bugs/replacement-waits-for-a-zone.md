# After a pool is replaced, a fifth copy waited two minutes for a zone

**Found by** `test/faults/placement/pool_replaced_in_one_cell.py`, which allows 120 s for each of five pools to heal.

**How it showed.** In a cell of five machines, the status said that a shard's fifth copy would be the third in one zone, and waited for a silent machine in another, though the replacement had joined.
Of the runs that ended, one of two failed so at `79b57b94`, and one of two at `ce999f9`. No write was lost.

**Cause.** The check's pools span zones, and a replacement may join the other cell. The lost machine had been alone in its zone, which so looked absent.

**Fix.** A machine is not waited for once another of its pool has joined. A new planner cannot tell who came when, and takes any of the pool for that: without this, 4 runs of 27 still failed.

**Test.** `TestReplacementsInAnotherZoneEndTheWait`, and that check.
