# A change of leaders doubled the life of a dead gateway's locks

**Found by** the simulation: seed 2710017994 at `805eb72`.

**How it showed.** Keys stayed locked for 1.02 s after their gateway had stopped, in a healthy cluster.

**Cause.** The planner moved the home shard's leader just as the transaction became overdue, and the new leader waited its whole patience again.

**Fix.** A new leader counts the transaction's age, by its birth, against the patience. It leaves a quarter, for a live gateway to find it. An abort is safe at any time, so no answer rests on that clock.

**What else was tried.** Nothing was built. Putting off the planner's order while a transaction is old would keep a contended shard's leader from ever moving.

**Cost.** After an election, a live gateway has 100 to 200 ms and not 400 to 500 to decide, or it begins another attempt.

**Test.** The story `settling_across_a_transfer`.
