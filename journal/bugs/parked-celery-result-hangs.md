# Celery's `get()` of a finished task hung on parked shards

**Found by** a model tester, on real processes of `0b9cb8f1`. It was never released.

**How it showed.** `get(timeout=3)` neither answered nor timed out, though a plain `GET` read the result.

**Cause.** A worker's read waited for the pending subscriptions of its tag, so that [Celery would miss no result](changes-of-subscriptions-queue.md). A parked shard takes no subscription.

**Fix.** No read waits for one any more. The subscriber's gateway reads the key itself, afterwards.

**Cost.** That of the other fix.

**Test.** `TestCeleryReadsAResultWhileItsSubscriptionWaits`, `test/faults/workers/parked_celery_result_hangs.py`.
