# BullMQ runs finished jobs again after its gateway's pause (open)

**Found by** a model tester, on real processes.

**How it showed.** After a pause of 8 or 11 s, a worker ran its four finished jobs again. On a Valkey that paused as long it did not.

**Cause.** By reading: [a write that is caught by a pause](workers-quit-at-a-paused-gateway.md) waits three times as long again, which outlasts BullMQ's lock of 30 s.

**Fix.** None was tried.

**Test.** `test/faults/bullmq_reruns_after_a_paused_gateway.py`, which is expected to fail.
