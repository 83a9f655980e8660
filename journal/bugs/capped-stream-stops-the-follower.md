# XADD MAXLEN on a full stream stopped the follower, and both kinds of cut-over

**Found by** a model tester, on real processes, with no fault.

**How it showed.** A stream was capped at as many entries as fit its 128 MiB. The first region took the next `XADD`. The follower exited with "the key would exceed the limit", so after a planned cut-over neither region took writes. `restore --until` failed too.

**Cause.** The source checks the limit after the trim. The feed has the `XADD` and the `XTRIM` as two edits, and each was held to the limit. Joined edits of sets and hashes can pass it on their way too.

**Fix.** No limit on a key's size applies to a feed's edit, in a replay or in a follower. A follower of Redis keeps the limit, since its source has none.

**Cost.** A follower marks each edit with ten bytes. It can do so only once its own cluster is at format 9.

**Tests.** `TestAFeedsEditMayPassTheLimitOnItsKey`, and `capped_stream_stops_the_follower`.
