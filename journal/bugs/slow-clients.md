# A few slow clients made a gateway refuse the others

**Found by** a model-made test of the third release on real processes.

**How it showed.** Three slow readers, or ten clients that idled in a `MULTI`, had everybody's large writes refused (`test/faults/memory/slow_clients.py`).

**Cause.** They held memory that only they could free, and nothing dropped them.

**Fix.** While memory is short, the gateway disconnects those that have held most for 2 s, and as few as end the shortage.

**What else was tried.** Nothing else is on record.

**Cost.** Such a client loses its connection.

**Test.** `TestAFewSlowClientsDoNotKeepOthersRefused`, which fails if unread replies or queued commands do not count.
