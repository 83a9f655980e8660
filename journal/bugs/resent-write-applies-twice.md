# A write that a library sends again applied twice, and nothing could prevent it

**Found by** a model-made reading of the project's records.

**How it showed.** go-redis, ioredis, redis-py, Lettuce and redis-rb send a command again at their defaults if its reply is lost or late. An `INCR` then counts twice.

**Cause.** RESP has no name for a request. A client that sends `INCR a`, loses the reply and sends it again on a new connection gives the same bytes as one that treats the loss as `UNKNOWN` and goes on to its next `INCR a`.
The first must count once and the second twice, so no gateway can serve both. Redis has the same fault.

**Fix.** The application names the request, with [`ONCE`](../request-tokens.md). That a resend without a token is a new write is a term of the guarantees.

**Test.** `TestAWriteWithATokenThatIsSentAgainAppliesOnce`, `TestOrdersThatAreSentAgainApplyOnce` and `test/faults/libraries/resent_orders.py`.
