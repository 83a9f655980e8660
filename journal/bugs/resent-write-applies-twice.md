# A write that a library sends again applies twice (open)

**Found by** a model-made reading of the project's records.

**How it showed.** go-redis, ioredis, redis-py, Lettuce and redis-rb send a command again at their defaults if its reply is lost or late. An `INCR` then counts twice.

**Cause.** RESP has no name for a request. A client that sends `INCR a`, loses the reply and sends it again on a new connection gives the same bytes as one that treats the loss as `UNKNOWN` and goes on to its next `INCR a`.
The first must count once and the second twice, so no gateway can serve both. Redis has the same fault.

**Fix.** None short of a feature: a token that the client gives with each write, which no library sends. The gateway [answers within 3 s](writes-outlast-hold.md) so that a timeout seldom sets it off, and the manual has each library's setting.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestOpenBugAWriteThatIsSentAgainAppliesTwice`.
