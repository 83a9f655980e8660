# The simulation expected a write to be served just after a recovery

**Found by** the simulation: seed 4100004213, at `3913ea9`.

**How it showed.** "A key cannot be written to a healthy cluster", with `NOTAPPLIED`, 0.8 s after a recovery began.

**Cause.** The checker's. A gateway that has given a shard up [asks afresh after a second](../release-0.7/gateway.md). The other last reads and writes of a run have 10 s, but those of watched keys had one try.

**Fix.** They have 2 s.

**What else was tried.** Nothing.

**Cost.** None to the product.

**Test.** That seed, which fails before the change and passes after it. No directed test was added.
