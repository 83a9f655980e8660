# `UNSUBSCRIBE` ends before the events of confirmed writes have come

**Found by** a model tester, on real processes, on the way to 0.9.

**How it showed.** An `MSET` of 5,000 keys was confirmed, and a subscriber of their events then unsubscribed. It got none of them, and stayed connected.

**Cause.** The events were still in their shards' outboxes. `UNSUBSCRIBE` takes its place only among the exchanges' messages.

**Fix.** Before it leaves a topic that may have events, the gateway asks every shard until that has sent the events which it had (`pubsub/outboxes.go`). Subscribers that wait together share the round. It needs format 7.

**What else was tried.** On paper, skipping the round while events are switched off. Some may still be unsent then.
At first that wait was no part of a later write's hold, and a model tester saw such writes land 20 s late. Every wait of a subscriber now goes through `awaitShards`, and they add up (`TestAWriteBehindAWaitForEventsHasOneHold`).

**Cost.** Such an `UNSUBSCRIBE`, or `PUNSUBSCRIBE *`, reads every shard, and waits while one is away. The connection's later commands wait behind it, and its messages go on.

**Test.** `TestUnsubscribeWaitsForTheEventsOfConfirmedWrites`, and `unsubscribe_hides_lost_events.py`.
