# Writes were refused after 0.2 s of their hold

**Found by** a model tester, on real processes.

**How it showed.** Once one write had failed in a stall, other clients' writes got `NOTAPPLIED` after 0.2 to 0.7 s, though the stall ended a second later. Jedis's `Pipeline.sync()` throws for no reply, so 68 of about 860 carts were missing unnoticed.

**Cause.** The router marked a shard as failing for 30 s after one call had used up its hold, and then failed every call at its first obstacle. It also failed at once a write that had been queued, however briefly, while another call failed.

**Fix.** Both rules now spare a write until it has had its own hold. A parked or full shard still refuses at once. Reads keep the old rules.

**Cost.** While a shard is down, each write to it holds its caller for 2.5 s.

**Test.** `TestAWriteHasItsWholeHoldOnAShardThatIsFailing` and `write_is_refused_before_its_hold`. The router's tests of failing fast now use reads.
