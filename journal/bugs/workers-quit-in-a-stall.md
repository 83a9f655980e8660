# A stall ended workers and lost jobs (open)

**Found by** model testers of client libraries, on real processes.

**How it showed.** Three nodes of nine paused for 3 s. All four Celery workers exited, and 1 to 3 tasks were gone. RQ's workers exited too. On a Valkey that paused as long, all went on.
After a stall of 1.8 s, a BullMQ worker on the cluster port took no job again.

**Cause.** redis-py raises `NOTAPPLIED` and `UNKNOWN`, and both workers take that for fatal. Celery had popped the task by then.
BullMQ closes its end of a blocked connection that is overdue. The gateway answered with an error, at which it reconnected the client whose end it awaited.

**Fix.** A blocked client that has closed gets a close in place of those errors. A job that was taken is still sent.

The writes of Celery and RQ wait as lone reads do (`conn/workers.go`). Each carries a token that the gateway makes, so a try may follow an `UNKNOWN`. That stops after a minute, which is half of the token's life.
Such a write never gets `NOTAPPLIED` afterwards. One that is sure not to have applied, as at a parked shard, waits for as long as its client does.

**What was weighed.**

- Letting all of redis-py's writes wait. With a socket timeout its default client sends them again, so a clean `UNKNOWN` would become a double `INCR`. That is why the two libraries are told by their keys.
- A longer hold in the router, and no token. Attempts would stay good for 12 s after their client had left, and a train has the hold of its hastiest member.
- An error that redis-py retries, such as `LOADING`. It cannot stand for `UNKNOWN`, which is what a stall gives.

**Cost.** A row for two minutes for each such write, and a transaction across tags is computed. So it has the limits of one with a token, and a full disk holds up pops too.
Celery's two transactions for a task ran 91 to 130 times a second on one connection without tokens, and 95 to 101 with them. On eight it was 212 to 284, and 179 to 223. Those are three runs each, on a crowded machine.
Programs that only add jobs wait too.

**What is left.** Sidekiq's scheduler drops the job that it is moving, and socket.io's plain adapter exits. Neither is recognized. redis-rb times out and resends, and node-redis shares its connection, so their writes cannot simply wait alone.
A write that is not alone, or is over 1 MiB, still gets an error. Celery with a `global_keyprefix` is recognized only in part.

**Test.** `TestAWorkersWritesOutlastAStallAndApplyOnce`, `TestAWorkersWriteThatMayHaveAppliedEndsAsUnknownWhileItsTokenHolds`, `TestOtherClientsWritesKeepTheirHold`, `TestABlockedClientThatHasClosedGetsNoError`, and the workers of `TestSimulation`.
`test/faults/celery_loses_jobs_in_a_stall.py`, `bullmq_cluster_worker_hangs.py` and `workers_quit_at_a_refusal.py`. The last also held once with a stall of 10 s, and once with all shards parked for 25 s.
`sidekiq_drops_scheduled_jobs.py` and `socket_io_exits_at_a_refusal.py` show what is left.
