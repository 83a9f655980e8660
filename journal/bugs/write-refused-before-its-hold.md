# Writes were refused after 0.2 s of their hold

**Found by** a model tester, on real processes.

**How it showed.** Once one write had failed in a stall, other clients' writes got `NOTAPPLIED` after 0.2 to 0.7 s, though the stall ended a second later. Jedis's `Pipeline.sync()` throws for no reply, so 68 of about 860 carts were missing unnoticed.

**Cause.** The router marked a shard as failing for 30 s after one call had used up its hold, and then failed every call at its first obstacle. It also failed at once a write that had been queued, however briefly, while another call failed.

**Fix.** Both rules now spare a write until it has had its own hold. A parked or full shard still refuses at once. Reads keep the old rules.

**What that broke.** A second model tester sent 2% of one ioredis connection's `SET`s to shards that had been down for 20 s. Each held the connection up, and 72% of its commands on other shards failed. In 0.10 up to 3% did.
So the old rules return once a shard has failed every write for 10 s, which is no longer a stall. From 12 s on, 0 and 4 of 2,352 commands then failed in two runs.
The median took 1.2 to 1.6 s, as in 0.10, so that script still fails on both. It also judges the end of those 10 s, in which up to 279 failed.

**Cost.** For those 10 s, each write to the shard holds its caller, and all who share its connection, for 2.5 s. After them Jedis can hide a refusal as before.

**Test.** `TestAWriteHasItsWholeHoldOnAShardThatIsFailing`, `TestAWriteFailsFastOnceItsShardIsDownForLongerThanAStall`, `write_is_refused_before_its_hold` and `down_shard_fails_the_other_shards`. The router's older tests of failing fast now use reads.

**Later.** Jedis could not be installed again, so `unread_replies_lose_no_cart` plays its story with a client that behaves as it does. On 0.10, 73 of 873 carts were missing, and now none.
The slow refusals of a shard that is down have [their own fix](down-shard-slows-a-shared-connection.md).
