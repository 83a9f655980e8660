# A pause of their gateway ended Celery's and RQ's workers

**Found by** a model-made test, on real processes.

**How it showed.** The gateway was paused for 10 s, and both workers stopped taking jobs. On a paused Valkey they go on.

**Cause.** A gateway refused the writes that had waited for it for longer than their hold.

**What failed.** Letting workers' writes run at once kept all four libraries going, but [lost confirmed writes](waiting-write-lands-long-after.md) of clients whose close had not come through. It was undone.

**Fix** (`conn/pauses.go`). A kernel doubles its waits between resends. So a close that was lost in a pause comes again within as long, and once more within three times as long.
A worker's write waits for that time, while its client must answer a keep-alive every second. A pause that may have swallowed the first resend counts from the start of the one before.
New input shortens the wait to 3 s, since a close would be right behind it. Reads do not wait, nor do writes that are sent after the pause.

**Weighed, and not built.** A byte of urgent data would draw a reset from a closed socket at once. But a proxy that has only half closed accepts it, and some networks put it into the stream.

**Cost.** A worker that is caught with a write stands for four times the pause and 3 s. Sidekiq gives a command up after 5 s and sends it again, so it can repeat or lose a job whose write had applied, after a pause that it would sit out on Valkey.
An old write can land if both resends of its close are lost, while no two keep-alives in a row are. A write in doubt [has only a minute](write-in-doubt-ends-a-worker.md).

**Test.** `TestAfterAPauseOfItsGatewayAWorkersWriteLandsUnlessItHasClosed`, which failed before, with two plants; `TestAWorkersWriteThatIsSentAfterAPauseDoesNotWait`; `test/faults/workers/workers_quit_at_a_paused_gateway.py`, and `paused_gateway_lands_old_writes.py` with `AFTER=80`.
