# A slow prepare kept a sound shard's key locked for a whole hold

**Found by** a model-made test of clients and connectors.

**How it showed.** An `MSET`'s home had lost its majority, and its other shard paused for 0.7 s. That shard's key was then unreadable for 20 s, the sender's hold.

**Cause.** The gateway looked for locks to release only once, when the home had been silent for 400 ms.

**Fix.** It looks again whenever another shard grants its locks while the home is still silent (`txn/attempt.go`).

**What else was tried.** Nothing.

**Cost.** A transaction whose home and another shard both take over 400 ms may need a second attempt.

**Test.** `TestALockThatIsGrantedAfterTheHomeHasStalledIsReleased`; `test/faults/transactions/slow_prepare_keeps_lock.py`.
