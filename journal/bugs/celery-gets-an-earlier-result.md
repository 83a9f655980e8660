# Celery gets an earlier run's result (open)

**Found by** a model tester of [the fix for its missed results](changes-of-subscriptions-queue.md), on real processes.

**How it showed.** A task failed, and was sent again under the same id. It succeeded, and `get()` returned the failure, in 10 runs of 10. Valkey and `0b9cb8f1` did so in none of five.

**Cause.** By reading: `pubsub/recall.go` hands a new subscriber the stored result however old it is. That is right only for one that was written since the `SUBSCRIBE` was sent.

**Fix.** None was tried. The recall stays, since without it any task's result can be missed, while this needs an id that is used twice.

**Test.** `test/faults/celery_gets_the_last_runs_result.py`, which is expected to fail.
