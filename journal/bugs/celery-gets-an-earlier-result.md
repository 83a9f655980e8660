# Celery gets an earlier run's result

**Found by** a model tester of [the fix for its missed results](changes-of-subscriptions-queue.md), on real processes.

**How it showed.** A task failed, and was sent again under the same id. It succeeded, and `get()` returned the failure, in 10 runs of 10. Valkey and `0b9cb8f1` did so in none of five.

**Cause.** By reading: `pubsub/recall.go` hands a new subscriber the stored result however old it is. That is right only for one that was written since the `SUBSCRIBE` was sent.

**Fix** (`conn/results.go`). A stored result is left out if the connection has been sent that very message, or if its `date_done` is over a second before the `SUBSCRIBE` reached the socket.
The date counts only if the recall came within a second, since a stall may have held the result's write too. Any doubt ends in a recall, because new ids are the common case.

**Weighed, and not built.**

- To remove the race, and the recall with it. Celery's read and the worker's write can go through other gateways, which would have to ask every gateway for subscriptions that are on their way.
- To read the key as the `SUBSCRIBE` comes, and recall only a change. That read can be later than Celery's own through a nearer gateway. A result between the two would hang `get()`, with a new id and no fault.
- To tell the age by the lifetime. That gives only its fraction of a second, and rows keep no time of writing.

**Cost.** Up to 16 KiB for each of Celery's subscribers. A worker whose clock is over a second behind the gateway's, or whose write takes as long, has the race of one write's time again.

**Still open.** A process that has not been sent the earlier result gets it, if it is under a second old or not in JSON. Any process may in a stall, as it would from Valkey after a lost connection.

**Test.** `TestCeleryGetsNoResultOfAnEarlierRun` failed before. `test/faults/workers/celery_gets_the_last_runs_result.py`. `TestOpenBugCeleryGetsARecentResultOfAnEarlierRun` shows what is left.

**Closed after 0.9.** The recall is gone, with its tests. [Exchanges keep every message](../unconfirmed-subscriptions.md), and no key is read. That also ends a result that could come twice, once from its key and once from a later `PUBLISH`.
