# Celery's `get()` hung, since a message overtook its `SUBSCRIBE`

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** After the results of 100 tasks, the next task ran and its result was stored, but `get()` never returned.

**Cause.** A connection made one change of subscriptions at a time, and each is a saved write. Celery sends an `UNSUBSCRIBE` for each result without waiting, so its next `SUBSCRIBE` was 100 writes behind. Even a lone `SUBSCRIBE` could lose to a `PUBLISH` that reached the gateway later.

**Fix.** Every change begins at once, and they are confirmed in order (`pubsub.Change`). A gateway's later writes to an exchange wait for the write that carries a new subscription. So does a script, once it comes to that exchange.

Celery reads a result's key before it waits for the message, which has the same name. At first that read waited for its gateway's subscription. That missed a read through another gateway, and [hung on parked shards](parked-celery-result-hangs.md).
Now the subscriber's own gateway reads that key once the subscription has taken effect, and hands its value over if no message has come (`pubsub/recall.go`). Celery stores each message there before it publishes it.
That costs a read for each such subscription, and a subscriber to a finished task gets a message that Valkey would not send.

**Still open.** A message can overtake an unconfirmed `SUBSCRIBE` if it comes through another gateway, or if the subscription's first write fails in a stall.
An exchange cannot count a subscriber that it has not heard of. To keep every unheard message for such a one, and to hand it out by the clocks, was weighed and not built: a subscriber could then get a message from before its `SUBSCRIBE`.

Valkey has the same race. Of 300 messages that were sent at once, a subscriber missed 162 through two gateways, all on a Valkey that was 2 ms from the subscriber, and 42 if that was 2 ms from both clients. With a pause of 2 ms they missed 1, 3 and 1.
But here the race lasts for as long as the subscriber's gateway cannot reach the exchange, so this stays open (`unconfirmed_subscribe_as_on_valkey.py`).

**Cost.** A `PUBLISH` waits for up to two writes while a client of its gateway subscribes at the same exchange. That was not measured.

**Test.** `TestChangesOfSubscriptionsDoNotQueueBehindEachOther` took 7 rounds, and now at most 2. `TestAMessageDoesNotOvertakeASubscribeAtItsGateway`, its twin for scripts, `TestCeleryFindsAResultInItsKeyOrOnItsChannel`, `celery_result_hangs.py`, and for what is open, `TestOpenBugAMessageOvertakesASubscribeThroughAnotherGateway`.

**Closed after 0.9.** [A subscription now counts from when it reached its gateway](../unconfirmed-subscriptions.md), for every library. What is left is the race that Valkey has too.
