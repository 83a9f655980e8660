# A pause of their gateway ends Celery's and RQ's workers (open)

**Found by** a model-made test, on real processes.

**How it showed.** The gateway was paused for 10 s, and both workers stopped taking jobs. On a paused Valkey they go on.

**Cause.** A gateway refuses the writes that have waited for it for longer than their hold.

**What failed.** Letting workers' writes run all the same kept all four libraries going, but [lost confirmed writes](waiting-write-lands-long-after.md) of clients whose close had not come through. It was undone.

**Test.** `test/faults/workers_quit_at_a_paused_gateway.py`, which is expected to fail.
