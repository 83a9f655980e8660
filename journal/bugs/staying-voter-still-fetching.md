# A shard was lost in a wave while its only staying voter was fetching a copy

**Found by** the simulation: seed 4400010069, at `2325346` and at `3913ea9`. It has not been shown on real processes.

**How it showed.** Five of six machines got 12.7 s of notice, and no new one came before they went. One shard parked on a doomed machine and went with it. The voter that stayed had 59 of over 200 entries.

**Cause.** The fetch should never have been needed. The voter trailed by three entries, as one does whose entries ride on relays. The doomed leader handed over to a follower that had trimmed
its log two entries too far, since only leaders knew who lags. So the voter needed the whole shard, could not be parked on, and its source went first.

**Fix.** Each append carries the index up to which every voter that answers has the log, and followers keep what comes after it (`replica/floor.go`). The field was unused, and `ce999f9` ignores it.

**What else was tried.** The first guess was that the fetch was stuck. It was only slow. A model-made review aimed 1,500 seeds at the case: voters fetched 261 times without the floor and 6 times with it,
staying voters 58 times and never, and 3 seeds and none lost a shard. The existing `Keep` field could not carry the floor: it holds until it is withdrawn, and a quiet shard sends nothing to withdraw it.

**Cost.** Up to five bytes an append, and a few entries that followers keep for up to 10 s.

**Test.** `TestANewLeaderHasTheLogThatAVoterLacks` and the story `floor_keeps_the_log_for_a_staying_voter`, each with a planted bug.
