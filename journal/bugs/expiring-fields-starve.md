# A write never ended while its hash's fields kept expiring

**Found by** three model-made tests: of recorded histories, of what a Redis client sees, and of stress.

**How it showed.** While a field of a hash expired every 5 ms, and other keys of the shard were written, an `HSET` of 5,000 fields or a script of some tens of milliseconds
got `UNKNOWN` every time (`test/faults/commands/expiring_fields_starve.py`). Many keys of one tag that expire in turn did the same.

**Cause.** A worker's write is thrown away if the log's time has passed an expiry that it took for the future, since a reader may have been told of it. Every write moves the log's time.
So a job that lasts longer than the gap between two expiries always lost, and no latch helped.

**Fix.** After such a loss, [unless it is the job's first](one-expiry-holds-shard.md), the job's [claim](wide-write-starves.md) holds the log's time for its next run. Other writes are logged with the held time. A request that relies on a later time
waits until the run ends: one that has seen a later expiry, a script that read `TIME`, and a step of a transaction. So nobody gets an old value, and no key goes early.
The check that throws a write away is unchanged, and a write is never logged with a time before an expiry that it saw. Safety therefore does not rest on the claim.

**What else was considered,** and not built:

| Remedy | Why not |
|---|---|
| Run the job at a time ahead of the log | `TIME` and `TTL` would answer from the future, and the entry would have to be placed within the gap between two expiries |
| Hold only the readers of the job's rows | Followers answer polls by the log's time, without asking the leader |
| Note only the expiries of fields that were used | `HLEN`, `HKEYS` and `COPY` use them all |

**Cost.** For one run of such a job, requests on its shard that meet a fresh expiry wait. On a machine with a load of over 100, the script's two kinds took 0.15 and 0.20 s a try.

**Test.** The story `job_while_fields_expire`.
