# On busy processors p99 is over 50 ms, and the full fleet is not steady (open)

**Found by** model-made runs on separate virtual machines, on shared hosts.

**How it showed.** With 24 nodes, the p99 of writes was 51 to 61 ms in the calm, and 63 to 100 in a wave with notice. A full cell on processors that were 70% busy had 203 to 1,163.
At `19472a2`, 2,060 nodes carried 300,000 operations a second, and answered nothing at 600,000. No check found a lost write or a wrong answer.

**Cause,** as far as it is known. The calm is over the limit too, so what lacks is headroom, and not a smoother wave. Those machines also tunnel their packets on their own cores.

**Fix.** None where all processors are busy. [Starved machines](../starved-machines.md) are now passed over. [The collapse](busy-cell-collapses.md) is mended, so a cell now refuses its excess. [The full fleet](../full-fleet.md) now carries its rate, with a p99 of 590 ms and some errors.

**What else was tried.** Promotions were spread over 20 s, alone and with two prototypes for leadership transfers and followers' entries. With 40% of the processors taken away, a wave's p99 stayed at 48 to 71 ms, against 53 to 62 without them.

**Cost.** The fourth promise needs spare processors.

**Test.** `test/faults/memory/busy_processor.py`, which is expected to fail. The full fleet needs hundreds of machines, and has no test. [One scenario](../full-fleet-late-packets.yaml) gave errors like its own in one run of two.
