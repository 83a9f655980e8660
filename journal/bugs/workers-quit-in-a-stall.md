# A stall ended workers and lost jobs

**Found by** model testers of client libraries, on real processes.

**How it showed.** Three nodes of nine paused for 3 s. All four Celery workers exited, and 1 to 3 tasks were gone. RQ's workers exited too. Sidekiq's scheduler dropped the job that it was moving, and a socket.io server with the plain adapter exited.
On a Valkey that paused as long, all went on. After a stall of 1.8 s, a BullMQ worker on the cluster port took no job again.

**Cause.** These libraries take `NOTAPPLIED` and `UNKNOWN` for fatal, and have popped the job by then.
BullMQ closes its end of a blocked connection that is overdue. The gateway answered with an error, at which it reconnected the client whose end it awaited.

**Fix.** A blocked client that has closed gets a close in place of those errors. A job that was taken is still sent.

The other libraries' commands *persist* (`conn/workers.go`). One that fails stays in its connection's queue, with all behind it, and is tried again as a lone read is. So they see an outage as a pause.

- Each write carries a token that the gateway makes, so a try may follow an `UNKNOWN`. That stops after a minute, which is half of the token's life. Such a write never gets `NOTAPPLIED` afterwards.
- A write that is sure not to have applied waits for as long as its client does. It loses its token if that may be what takes it past a limit, or keeps a pop off a full disk.
- No call has a read before a write, since the read would see that write at the next try. No batch goes on behind a command that has failed.
- A try begins only if the client's kernel has answered within half a second, which TCP's keep-alive asks of it. Otherwise a write could [land long after its client had left](waiting-write-lands-long-after.md).

**What failed.** The first fix served only lone writes of up to 1 MiB, of Celery and RQ. Sidekiq pushes in a pipeline, and socket.io does not await its replies.

**Why the libraries are still recognized** (`conn/libraries.go`). Sidekiq's scheduler sends `SADD` and `LPUSH` on a connection without any name. It needs no answer until they have applied. A program that sends the same bytes is promised one within 2.5 s.
So only their other commands can tell them apart. These were weighed, and not built:

- Letting every write wait. That ends the promise, and go-redis would send each again after 3 s, so a clean `UNKNOWN` would become a double `INCR`.
- Going by the driver alone. redis-py does the same once it has a socket timeout, and one parked shard would stop every caller on a connection of node-redis.
- Going by whether a connection has popped something. Celery pops on one connection, and records the task on another.
- A longer hold in the router, and no token. A train whose tries are lost is settled by its shards, and only a token tells its gateway how.
- An error that redis-py retries, such as `LOADING`. It cannot stand for `UNKNOWN`, which is what a stall gives.

**Cost.** A row for two minutes for each such write, and a transaction across tags is computed. These are single runs on a crowded machine:

| Work | Without tokens | With them |
|---|--:|--:|
| A `MULTI` that adds 1,000 jobs | 0.08 s | 0.15 s |
| The same with 8,000 | 0.32 s | 1.31 s |
| A pipeline that adds 10,000 | 0.68 s | 0.69 s |
| A pipeline of 20,000 messages | 0.39 s | 0.66 s |

A worker's pipeline takes a round trip wherever a write follows a read. Programs that only add Celery's or RQ's jobs wait too, and so does whatever is queued behind socket.io's `PUBLISH`.

**What is as on Valkey.** Sidekiq gives a command up after 5 s, or a pop after 7 s, and sends it again. In a longer stall it can so lose or repeat a job that was under way.

**Test.** `TestAWorkersWritesOutlastAStallAndApplyOnce`, `TestEachLibrarysPipelineOutlastsAStallAndAppliesOnceInOrder` and the others of `conn/workers_test.go`, the workers of `TestSimulation`, and `TestWorkersOutlastAStallAndTheirGateway` in `test/clients`.
`test/faults/workers/workers_go_on.py`, also with parked shards, `celery_loses_jobs_in_a_stall.py`, `bullmq_cluster_worker_hangs.py`, `workers_quit_at_a_refusal.py`, `sidekiq_drops_scheduled_jobs.py` and `socket_io_exits_at_a_refusal.py`.

**Later.** Libraries are no longer recognized. [Settings](../patience-is-a-setting.md) say which commands wait.
