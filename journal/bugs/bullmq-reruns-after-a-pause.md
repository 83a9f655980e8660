# BullMQ runs finished jobs again after its gateway's pause

**Found by** a model tester, on real processes.

**How it showed.** After a pause of 8 or 11 s, a worker ran its four finished jobs again. On a Valkey that paused as long it did not.

**Cause.** By reading: [a write that is caught by a pause](workers-quit-at-a-paused-gateway.md) waits three times as long again, which outlasts BullMQ's lock of 30 s.

**Fix.** The scripts of BullMQ's worker do not wait. The wait keeps a closed client's write from undoing a later one, and these cannot: each checks its job's lock, takes a job, or frees jobs that have no lock.

**Cost.** A script whose close was lost in the pause can take a job for a worker that has gone. BullMQ frees that when its lock ends, as on Valkey. Another program's script with a key `…:stalled`, from ioredis or node-redis, is treated the same.

**Test.** `TestBullMQsWorkerGoesOnAtOnceAfterAPauseOfItsGateway` failed before. `test/faults/workers/bullmq_reruns_after_a_paused_gateway.py`.

**Later.** The exemption is the setting `--guarded-keys`, and applies only to scripts that are [patient](../patience-is-a-setting.md). So another program's key `…:stalled` no longer matters.
