# Tests of clients and libraries that changed

| Test | Change | Why it is as strict |
|---|---|---|
| `TestCeleryFindsAResultInItsKeyOrOnItsChannel` | No longer asks that `PUBLISH` counts the unconfirmed subscriber, which needed [the wait that hung](../bugs/parked-celery-result-hangs.md) | The subscriber must still get the result, and now also if the read goes through another gateway |
