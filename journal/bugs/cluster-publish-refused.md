# redis-py could not `publish()` on the cluster port

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** `RedisCluster.publish()` always raises an error.

**Cause.** It finds the channel by the flag `pubsub`, which `COMMAND` did not give.

**Fix.** `COMMAND` gives it to the commands that publish and subscribe, as Valkey does.

**Cost.** None.

**Test.** `TestCommandsOfPubSubHaveItsFlag`, and `cluster_publish_refused.py`.
