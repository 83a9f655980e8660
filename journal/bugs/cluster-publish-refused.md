# redis-py cannot `publish()` on the cluster port (open)

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** `RedisCluster.publish()` always raises an error.

**Cause.** By reading, it finds the channel by the flag `pubsub`, which `COMMAND` does not give.

**Fix.** Not tried.

**Test.** `cluster_publish_refused.py`.
