# After an outage, `PUBLISH` and `PUBSUB` deny a live subscriber

**Found by** a model tester, on real processes, on the way to 0.9. Release 0.8 does the same.

**How it showed.** Four of six nodes paused for 17 s. Just afterwards `PUBLISH` replied 0 for two to eight messages that the subscriber got.

**Cause.** A gateway's subscribers count for 15 s after its last renewal, also if the shard could take none meanwhile.

**Fix.** Every replica looks every 2 s whether its shard could save a write, and keeps the last time at which it had seemed so three times in a row (`serve/outage.go`). A missed look counts as an outage.
A bell that became overdue after that time still counts for `PUBLISH`, and makes `PUBSUB` fail. That replaces the [rule for parked shards](parked-shard-counts-no-subscriber.md). Nothing is stored or sent.

**What else was tried.** On paper, counting every bell again after a change of leader, which revives those of dead gateways. And holding a `PUBLISH` until the doubt is over, which fails messages for the sake of a count.

**Cost.** A gateway that dies in an outage, or in the 15 s before it, counts for `PUBLISH` until about 6 s after it. A replica that has just started or split has seen nothing, so for about 8 s it doubts every gateway that died in the last five minutes.

**Test.** `TestAnOutageUncountsNoSubscriber`, `TestAnOutageRevivesNoDeadSubscriber`, `TestAScriptAcrossShardsCountsASubscriberAfterAnOutage`, and `outage_counts_no_subscriber.py`.
