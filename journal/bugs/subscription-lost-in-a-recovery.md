# A recovery lost a subscription in silence

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** A shard was rebuilt from a copy that knew the gateway, but not its latest subscription. That subscriber stayed connected, and got 0 of 10 later messages.

**Cause.** A renewal asked only whether the exchange knew the gateway.

**Fix.** The gateway's bell counts its writes, and each call names the count that the gateway relies on. A lower one is a gap, and stays one until the gateway has closed its subscribers, so a lost reply cannot hide it. It needs format 7.

**Cost.** A few bytes in each call.

**Test.** `TestASubscriberIsClosedIfARecoveryLosesItsSubscription`, and the case `subscriber` of `events_after_recover.py`.
