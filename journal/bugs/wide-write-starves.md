# A write over many keys never ended while others wrote to some of them

**Found by** two model-made tests, one of recorded histories and one of what a Redis client sees.

**How it showed.** With 1,500 small writes a second on 15,000 counters of one tag, an `MSET` or `MULTI` over all of them, or a script of 50 ms over 300,
got `UNKNOWN` after 2.5 s, try after try. Unopposed they take 0.04 to 0.2 s (`test/faults/transactions/wide_write_starves.py`).

**Cause.** A worker's write is thrown away if a row that it touched has changed meanwhile. It then latched only the first such row, so it could need as many runs as it has rows.
A second after its arrival it was refused as busy, and the gateway's next attempt began with no latches.

**Fix.** A job that has lost claims every row that it touched, and writes to those rows wait for its next run (`replica/claims.go`). If it then loses to a row outside the claim,
as a script that picks its keys at random can, it claims the whole shard. One claim is in force at a time, so two jobs cannot keep spoiling each other.
The second that a job may wait for a worker now counts from its last loss. The sweep starts no step during a claim.

**What else was considered.** Latching the whole tag stalls keys that the job never touches. A claim at every job's first loss would queue a script of a millisecond behind
a long one's claim, so a light job gets one more run with only a latch. Neither was built.

**Cost.** Writes to the claimed rows wait for one run, and for the job's turn at a worker, which is a second at most. On a machine with a load of over 100, the script's three kinds took 0.24 to 0.40 s a try.

**Test.** The story `job_over_many_busy_rows`.
