# Django blanked carts at a gateway's orderly stop

**Found by** a model tester, on real processes.

**How it showed.** Over 20 stops behind a balancer, 14 to 30 of about 20,000 session reads gave an empty cart.

**Cause.** A stopping gateway closed idle connections at once. A `GET` that crossed the close lost its connection, which Django takes for a missing session.

**Fix.** redis-py looks for a close before each command. So its connections get a second more, and are closed just behind the reply to a lone read. A write does not count, since it may begin a pipeline, which the close would cut.

**What no server can avoid.** A close can still cross a command that is sent just as that second ends, or before a busy gateway has closed.

**Cost.** A gateway with such idle clients takes a second longer to stop.

**Test.** `TestAStoppingGatewayClosesRedisPyBehindAReply`; `test/faults/libraries/django_blanks_at_sigterm.py`.

**Later.** Every idle connection gets that second, whatever its library (`TestAStoppingGatewayClosesBehindAReply`).
