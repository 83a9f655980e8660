# Under an overload of large writes, not every move ends within the notice (open)

**Found by** a model-made test of what [busy-shards-not-parked](busy-shards-not-parked.md) left.

**How it showed.** Sixteen clients repeated a `COPY` of 4 MB on links of 100 Mbit/s, and three of five spot machines got 30 s of notice. In three runs, 5, 3 and 4 of 16 shards lacked five staying voters
when asked from a second before the deadline on. With the writers stopped at the notice, every shard was moved in time.

**Cause.** Not traced. Over 95% of the writes failed, but those that are taken still share the links with the copies.

**Fix.** None.

**What else was tried.** Nothing beyond the earlier fix.

**Cost.** Those shards have fewer than five copies once the machines are taken.

**Test.** `test/faults/moves_miss_notice.py`, which is expected to fail.
