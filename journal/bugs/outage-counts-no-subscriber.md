# After an outage, `PUBLISH` and `PUBSUB` miscounted subscribers

**Found by** a model tester, on real processes, on the way to 0.9. Release 0.8 does the same.

**How it showed.** Four of six nodes paused for 17 s. Just afterwards `PUBLISH` replied 0 for two to eight messages that the subscriber got.

**Cause.** A gateway's subscribers count for 15 s after its last renewal, also if the shard could take none meanwhile.

**Fix.** Every replica looks every 2 s whether its shard could save a write, and keeps the last time at which it had seemed so three times in a row (`serve/outage.go`). A missed look counts as an outage.
A bell that became overdue after that time still counts for `PUBLISH`, and makes `PUBSUB` fail. That replaces the [rule for parked shards](parked-shard-counts-no-subscriber.md).

A new replica has seen nothing, and a model tester saw dead gateways count again after each split, move and restart. So a split's child now inherits what its parent saw, and from format 7 any write that finds a bell dead marks it so.

A bell that no write had met was still doubted again after a restart. So from format 7 each renewal also moves an alarm, as keys have for their expiry events. When that is due, the sweep marks the bell, or in an outage looks again each second.
A new leader looks for alarms if its shard has any lifetime.

**What else was tried.** On paper, counting every bell again after a change of leader, which revives those of dead gateways. And holding a `PUBLISH` until the doubt is over, which fails messages for the sake of a count.

**Cost.** A gateway that dies in an outage, or in the 15 s before it, counts for `PUBLISH` until about 6 s after it. A renewal changes two more rows.

**Test.** `TestAnOutageUncountsNoSubscriber`, `TestAnOutageRevivesNoDeadSubscriber`, `TestAScriptAcrossShardsCountsASubscriberAfterAnOutage`, `outage_counts_no_subscriber.py` and `dead_gateway_counts_again.py`. `TestARestartRevivesNoDeadSubscriberThatNoWriteHasMet` and `TestARestartRevivesNoSubscriberThatDiedUnderAnEarlierLeader` failed without the alarm.
