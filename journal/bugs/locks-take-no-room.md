# A transaction's locks counted against no limit

**Found by** a model tester's review of the code, and then on real processes.

**How it showed.** A `MULTI` whose scripts looked up 4,000 absent keys of 16,000 bytes took nodes of 256 MiB to 412 to 454 MiB, and got `NOTAPPLIED` each time.

**Cause.** Each key that a try reads is a lock, which every replica logs and keeps. Admission counted only the staged changes, and only the request's 64 MiB of memory bounded the locks.

**Fix.** Admission counts locks as it does changes. A transaction across shards may use 150,000 keys in one shard, with 16 MiB of names. That is more than a request can name, so only scripts reach it. They get an `ERR` as soon as they do.

**Cost.** Scripts across shards that are past that limit are refused, also on nodes with memory to spare.

**Test.** `TestLocksCountAgainstANodesMemory`, `TestATransactionsLocksHaveALimit`; `test/faults/memory/locks_take_no_room.py`, in which a node now took 145 MiB.
