# `CLIENT KILL IDLE` closed busy subscribers

**Found by** a model tester, on real processes.

**How it showed.** A subscriber that got five messages a second was listed with `idle=5`. Blocked clients and open transactions had `flags=N`. `CLIENT KILL USER` with an unknown name gave 0.

**Cause.** Only a command counted as activity, and the list knew no state but a subscription.

**Fix.** Output counts too, and each turn publishes the flags `x` and `b`. An unknown user is an error, unless some gateway had a connection of that name, as it can after the user was removed.

**Cost.** Two atomic loads in each turn.

**Test.** `TestAListShowsWhatClientsAreDoing` and `busy_subscriber_counts_as_idle`.
