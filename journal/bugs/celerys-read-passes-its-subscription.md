# Celery's `get()` waited for ever if the channel's leader changed (open in part)

**Found by** a model-made reading of [the design for unconfirmed subscriptions](../unconfirmed-subscriptions.md). Release 0.9 covered it, by a recall that gave wrong answers.

**How it showed.** Celery sends `SUBSCRIBE`, awaits no confirmation, reads the result's key on another connection, and then waits. The read found nothing, the message was saved before the subscription, and a new leader could not date it. So it never came.

**Cause.** One Valkey runs the `SUBSCRIBE` before the `GET`, since it came first. The gateway ran them side by side, and relied on the leader's dates to make up for that.

**Fix.** If a channel has the name of a patient key, the gateway's later patient reads of that key wait until the subscription has taken effect (`conn/fences.go`). The read then either finds the result, or comes before its message. That needs no clock and no leader's memory.
A parked or full shard takes no subscription, and no message either, so its refusal lets the reads go.

| Option | Verdict |
|---|---|
| A new leader dates old messages by the cell's running time | That can be off by most of a second, and Celery's window is a few milliseconds. With a margin it misses those, and without one it gives an earlier run's result |
| Voters say in their votes when they stored each entry | Sound, since one of them had it before its answer. It was built later, without the votes: see below |
| Disconnect a new subscriber if an undated message may be its own | Celery then reads again. But every library that subscribes to a busy channel in a failover would lose its other channels' messages meanwhile |
| Every read of a key with a channel's name waits | An ordinary read would then depend on a shard that is not its key's |

**Cost.** Such a read takes a write and a read longer if it comes just behind the `SUBSCRIBE`, and waits through an outage of the channel's shard.

**Test.** `TestCeleryFindsItsResultOrHearsItThoughTheLeaderChanges`, which failed without the fix.

## Through two gateways

That left two connections that go through different gateways, a paused gateway that reads the `GET` first, and subscribers that send no read. For them only dates can help.

**A new leader now dates earlier messages** (`serve/arrivals.go`). Each replica notes when its last eight entries came, and says so as it acknowledges a new term. Elections did not have to change, since a leader waits for a majority of those replies anyway.
A single follower's times would not do: one that was late makes an answered message look young.

**A wider gap needed no failover at all.** A model found it while it wrote the test for what was left. If the key's shard held the worker's transaction up for over 50 ms, as in any takeover, the message kept the date of its prepare, and the `GET` found nothing for all that time.
So after tries of over 25 ms, the gateway has the exchange date its messages again before it decides (`txn/messages.go`). All keys are locked by then, and none has been shown, so that date is right for every reader.

**Cost.** A replica notes the time of each append, and keeps 128 bytes. A follower's first reply in a term has up to 80 bytes more, and a stored message up to five. A slow transaction with a `PUBLISH` takes one more round trip.

**What is left.** A new leader dates a transaction by its prepare, and nothing from before the last eight entries. So a result is still missed if the two connections are on different gateways, the `SUBSCRIBE` comes between that prepare and the key's, *and* the channel's leader is lost before the subscription is read.
Dates cannot close every such gap: each delay must make a message look older, so some delay makes it look too old.

**Tests.** `TestANewLeaderDatesTheMessagesOfTheLast`, `TestASubscriberGetsTheMessageOfATransactionThatAnotherShardHeldUp`, three plants, and `unconfirmed_subscriber_in_a_failover`. `TestOpenBugCeleryMissesAHeldUpResultInAFailover` shows what is left.

**What that broke.** A model tester found that while a channel's shard was down, nobody could read its result from a shard that served. The read now waits for 0.4 s at most, which also replaces the rule for parked shards. In a longer stall Celery relies on the leaders' dates.
`TestASubscriptionThatStallsDoesNotKeepItsKeyFromBeingRead` and `subscription_blocks_a_healthy_shards_read` show it. The first test's subscription now takes 150 ms, where it took a second.

The bound of 0.4 s first came with a shorter delay in the test, 150 ms for a second. An independent reader objected. The old delay is back, and passes, since the result is there when the read goes on. One that is published after that read and before the subscription has no test.
