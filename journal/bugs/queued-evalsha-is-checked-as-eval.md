# A queued `EVALSHA` was checked again as an `EVAL`

**Found by** a model tester, on real processes, on the way to 0.9. Release 0.8 does the same.

**How it showed.** The users were read again while a `MULTI` was open. Its `EVALSHA` ran though that right was gone, and a user with `+evalsha -eval` got `EXECABORT` though nothing had changed.

**Cause.** The gateway queues an `EVALSHA` as the `EVAL` of its source, and new rights were held against those words.

**Fix.** A transaction keeps each digest, and its commands are checked as they were sent.

**Cost.** About 60 bytes for each queued `EVALSHA`.

**Test.** `TestAQueuedScriptIsRecheckedAsItWasSent`, six of whose cases failed before, and `queued_evalsha_is_checked_as_eval.py`.
