# A gateway's SIGTERM in an outage ended Celery's workers

**Found by** a model tester, on real processes.

**How it showed.** Shards stalled or were parked, and the gateway got `SIGTERM`. The worker exited with "Unrecoverable error". After `SIGKILL` it reconnected.

**Cause.** After 13 s a stopping gateway fails all that is left, also the commands that wait because their library exits at an error.

**Fix.** There the connection ends in place of such a command's error (`closesFor`). Earlier replies are written, and no later one is.

**Cost.** The client no longer learns that a write has not applied. One that resends after a lost connection can apply a write twice, as after `SIGKILL`. A job that is in hand fares as when a Valkey is killed.

**Test.** `TestAStoppingGatewayGivesAWorkerItsRepliesAndThenACloseButNoError` and `test/faults/workers/celery_quits_at_a_stopping_gateway.py`. Both failed before the fix.
