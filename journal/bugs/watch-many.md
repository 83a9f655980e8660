# `WATCH` of many absent keys took seconds

**Found by** a model-made test of the third release on real processes.

**How it showed.** 3,000 keys took 12 s (`test/faults/transactions/watch_many.py`).

**Cause.** Each key had its own round trips, one after another.

**Fix.** The keys of a tag go 512 to a call, and the calls go together.

**What else was tried.** Nothing else is on record.

**Cost.** None is known.

**Test.** `TestWatchSharesCallsAmongItsKeys`, which fails with a call for each key.
