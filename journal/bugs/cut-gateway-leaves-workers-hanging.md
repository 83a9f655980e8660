# After a gateway's network was cut, workers waited for good

**Found by** a model tester, with Celery's workers at their defaults.

**How it showed.** A gateway lost its network for 10 s. Afterwards up to 4 of 4 idle workers never took a task again. On Valkey all went on.

**Cause.** While a patient command waits, the gateway has the kernel ask the client's for signs of life. After 3 s without one, the kernel ended the connection, and its one reset was lost in the cut. A worker with no timeout never learnt of that.

**Fix.** The connection stays. Its silence counts as a pause of the gateway does, since both can lose a close: the patient write is held back until the client's kernel would have sent a close again, and the ordinary writes behind it are refused.
To close the connection in good order would have told the worker too, but one that loses its connection may drop the job in hand.

**What is left.** A silence of over two minutes still ends the connection unseen.

**Cost.** After a cut of 10 s, a write that was waiting goes on about 33 s later. A BullMQ worker's script goes on at once, so it can apply after its client has closed in the cut.

**Test.** `TestAWorkerThatWasCutOffGetsItsReplyUnlessItHasClosed`, `TestASoundedClientsSilenceShowsAndEndsNothing` and `cut_gateway_leaves_workers_hanging`.
