# A large `MULTI` on a worker's connection was tried for ever

**Found by** a model tester, on real processes, with no fault. It came with [the workers' tokens](workers-quit-in-a-stall.md), and was never released.

**How it showed.** A `MULTI` of 12,000 `HSET`s took 0.3 s. On a redis-py connection that had named a key of RQ's it had no reply in 40 s, and held up other clients' writes.

**Cause.** The gateway's token has a transaction computed at one shard, to which all its keys are brought. That did not fit in a hold, and each refusal led to another try.

**Fix.** A transaction across tags gets no token if it has over 4,096 words, or a read whose size is its collection's.
A second model tester found that 600 `COPY`s or 1,000 `SUNIONSTORE`s still never ended. So it gets none either with such a command, or with over 16 that go through one collection in place.

**Weighed, and not built.** To drop the token after a slow try. That try overloads its shard, so its failure reads just as a stall's does, in which the token is needed.

**Cost.** Such a transaction still waits through an outage, but gets `UNKNOWN` if a try was under way as that began. One with a client's own token is computed as before.

**Test.** `TestAWorkersHeavyTransactionAcrossTagsRunsWhereItsKeysAre` failed before. `workers_multi_never_ends.py` and `workers_small_multi_never_ends.py` in `test/faults`.
