# In a saturated cell some writes outlast their hold (open)

**Found by** CI, in `TestBusyCell/cell-overload.yaml` with seed 378892144.

**How it showed.** 53 nodes and 64 gateways on 8 processors were offered three times their rate for 20 s. The cell served 8,087 a second and refused 18%, as it should. But 32 writes got `UNKNOWN`,
against a limit of none. All came within two seconds, in which 44 shards became degraded. No write was lost and no answer was wrong. The test ran alone, so it did not measure its neighbours.

**Cause,** as far as it is known. In that run, and in two more with that seed beside other work, the first `UNKNOWN` was on the same shard, 1277, which is probably that of the hottest key.
A gateway's window protects a cell and not a shard: a call leaves it after four round trips. So a hot shard's queue can outgrow the 2.5 s of a write's hold, above all when its leader is starved for a second.

**Fix.** None that is known to be whole. A leader now refuses a write that would wait over a second behind others, which should remove the queue, but not a starved leader.

A leader that is starved while it has one large command does the same (`test/faults/large_command_unknown.py`: 4 of 6, and no result appeared later). The gateway cannot mend that: it hears nothing, and a leader that has
logged the write looks the same as one that has not. Only a longer hold would learn which, and libraries send the write again after 3 s.

**Test.** `TestBusyCell/cell-overload.yaml`, with its limits and rate unchanged. It is expected to break its limit on client errors, and no other.
