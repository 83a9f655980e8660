# Tests of clients and libraries that changed

| Test | Change | Why it is as strict |
|---|---|---|
| `TestCeleryFindsAResultInItsKeyOrOnItsChannel` | No longer asks that `PUBLISH` counts the unconfirmed subscriber, which needed [the wait that hung](../bugs/parked-celery-result-hangs.md) | The subscriber must still get the result, and now also if the read goes through another gateway |
| `TestNoWaiterIsCalledThatCouldTakeAnEarlierOnesShare` | Ends a turn by `Leave`, since `Sent` is [gone](../bugs/newcomer-takes-a-waiters-job.md) | It asks for the same calls, and also that each has a turn of its own |
| `TestATrainWhoseReadHasChangedAppliesOnce` | Shares its story with `TestOpenBugAPauseOfItsGatewayFailsAPipelinesRead` | Its checks are the same |
