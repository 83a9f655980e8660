# A flapping machine got its leaders back each time

**Found by** a model-made test of the third release on real processes.

**How it showed.** A machine that kept freezing led again after every spell (`test/faults/network/flapping_machine.py`).

**Cause.** Only new machines were on probation.

**Fix.** One that was absent or slow gets no leaders for 10 s, which doubles with each relapse.

**What else was tried.** See [one-queue.md](../one-queue.md).

**Cost.** Leaders may be uneven for up to ten minutes.

**Test.** `TestAMachineThatFlapsEarnsItsLeadersBackSlowly`, which fails without that wait.
