# The feed's mixed test has a second region

`TestTheFeedThroughSplitsWavesAndRecoveries` now has a follower throughout, whose cluster splits too. It must equal the first after the restores, and again after the recovery's gap.
The totals must hold at 1,000 moments, and not 100, so the load goes on until 1,500 transfers have been acknowledged. With `SPOTKV_FEED_CELL=1` a cell is added meanwhile, which CI leaves out for its 24 processes.
No fault, limit or assertion was taken away.

The cut-over's author, a model, has read the line of `lifted_fence_returns_at_a_restart` that refuses `CLIENT TRACKING`. It is as strict: it only brings back the long stop in which the failover falls.

**Second reading,** by a model that wrote neither: stricter. Every earlier step and assertion stays, and the count of moments is waited for, not timed.
