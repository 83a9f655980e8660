# A gateway's pause of 4 s cost workers with a timeout of 10 s their jobs

**Found by** a model tester, on real processes.

**How it showed.** Twelve workers popped jobs through three pauses of their gateway, and lost 2 to 11. A paused Valkey lost none.

**Cause.** After a pause, patient writes wait for three times its length, in case a close was lost. That held back pops which had applied already, until their workers timed out.

**Fix.** A pop in doubt asks about its token at once (`conn/inquiry.go`). If it has applied, it fetches its reply. If not, it gets a new token and waits as before, with no job at stake.

**Cost.** Up to two more calls for each such pop.

**Test.** `TestAPopThatHasAppliedIsAnsweredAtOnceAfterAPauseOfItsGateway` and `short_pause_outlasts_a_pops_timeout`.
