# Tests changed for the count of subscribers

| Test | Old | New | Why it is as strict |
|---|---|---|---|
| `TestAParkedExchangeDeniesNoSubscriber` | An empty exchange refused `PUBSUB` if the call said `Parked` | `TestAnExchangeInAnOutageDeniesNoSubscriber`: an exchange with a real, overdue subscriber refuses it if the outage began in time to explain that | That field is gone. Parking is one kind of outage, and an empty exchange's 0 is right. `parked_shard_counts_no_subscriber.py` is unchanged |
