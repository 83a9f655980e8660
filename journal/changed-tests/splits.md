# Fault tests changed for splits

| Test | Old | New | Why it is as strict |
|---|---|---|---|
| The plant "parcels whose floor bars errands" | Caught by whichever of the waiters' seeds left a lock to an errand | `TestParcelFloorMutant`: the same edit, caught by a script that takes a parcel and then abandons a lock | It needs no lucky seed. The waiters' seeds still run |
| The simulation's `survivor` and `holders` | A replica counted once a checkpoint had stored it | A child counts while its parent's stored replica has its rows. A hollow one is no holder | Shards that have not split are judged as before |
| Default seeds, and the waiters' | No splits | Most split shards | No fault, limit or check was removed |
| `TestOpenBugARecoveryPassesOverAChildsLastRows` | Expected the child to be recreated empty | `TestARecoveryFindsAChildsLastRows` | Its bug is fixed. It has the same survivors, and checks where each half comes from |
