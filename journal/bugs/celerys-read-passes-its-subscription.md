# Celery's `get()` waited for ever if the channel's leader changed (open in part)

**Found by** a model-made reading of [the design for unconfirmed subscriptions](../unconfirmed-subscriptions.md). Release 0.9 covered it, by a recall that gave wrong answers.

**How it showed.** Celery sends `SUBSCRIBE`, awaits no confirmation, reads the result's key on another connection, and then waits. The read found nothing, the message was saved before the subscription, and a new leader could not date it. So it never came.

**Cause.** One Valkey runs the `SUBSCRIBE` before the `GET`, since it came first. The gateway ran them side by side, and relied on the leader's dates to make up for that.

**Fix.** If a channel has the name of a patient key, the gateway's later patient reads of that key wait until the subscription has taken effect (`conn/fences.go`). The read then either finds the result, or comes before its message. That needs no clock and no leader's memory.
A parked or full shard takes no subscription, and no message either, so its refusal lets the reads go.

| Option | Verdict |
|---|---|
| A new leader dates old messages by the cell's running time | That can be off by most of a second, and Celery's window is a few milliseconds. With a margin it misses those, and without one it gives an earlier run's result |
| Voters say in their votes when they stored each entry | Sound, since one of them had it before its answer. But it changes elections for this one case |
| Disconnect a new subscriber if an undated message may be its own | Celery then reads again. But every library that subscribes to a busy channel in a failover would lose its other channels' messages meanwhile |
| Every read of a key with a channel's name waits | An ordinary read would then depend on a shard that is not its key's |

**Cost.** Such a read takes a write and a read longer if it comes just behind the `SUBSCRIBE`, and waits through an outage of the channel's shard.

**What is left.** The two connections go through different gateways, or a paused gateway reads the `GET` first, *and* the leader changes in that moment. `unconfirmed_subscriber_in_a_failover` shows a subscriber that sends no read, and is still expected to fail.

**Test.** `TestCeleryFindsItsResultOrHearsItThoughTheLeaderChanges`, which failed without the fix.
