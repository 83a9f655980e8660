# A wait behind other commands was in no metric

**Found by** a model-made trial as a new user.

**How it showed.** A `GET` waited 620 to 730 ms behind 50 scripts on its connection. `spotkv_gateway_call_seconds` said 2 ms, and `SLOWLOG` never listed it.

**Cause.** Both timed a call to a shard, from when it was sent.

**Fix.** Both time each command, from the read that brought it until its reply's turn. The slow log also took only one entry a millisecond, which dropped the `GET` just after the last script. It now takes as many, but in bursts.

**Cost.** One observation for each command, where there was one for each call. A deep pipeline now shows as slow.

**Test.** `TestAWaitBehindOtherCommandsIsMeasured`.
